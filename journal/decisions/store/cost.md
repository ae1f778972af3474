# The store's bill
