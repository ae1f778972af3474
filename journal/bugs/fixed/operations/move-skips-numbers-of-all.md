# A planned move made every organization skip invoice numbers

Found by an independent tester, a model. One organization had been restored into a cluster. After a move with `--final-export`, another one had the numbers 1, 2 and 1799580171874.

The manifest had the latest loss epoch of any key, and the import gave it to all. From feature level 4 on, the manifest has the cluster's epoch, and an organization with a later one has it as an item.

Cost: 0.3.0 cannot import such an organization, so an export at level 3 is unchanged.

Test: `RestoredInvoiceNumberTest.skipsNumbersAfterFinalExportOnlyOfRestoredOrganization`.
