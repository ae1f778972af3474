# The time is an interval
