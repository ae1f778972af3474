# The procedure for a lost head lost transfers

Found by an independent tester, a model. After it, three balances summed to 2,500 in place of 3,000, and repeated transfers stayed `pending`.

The procedure took one organization from an older export than all others. Transfers to it were completed at their senders, and its own were credited already, so no repetition can be right. A new range of sequences alone would have credited the latter twice.

The import of an incomplete export whose keys have messages now records that export, and the cluster refuses every other one. The operator restores the older export as a whole. Any incomplete import also gives a loss epoch to the keys that it did not create, which include the omitted ones.

Cost: with transfers, every organization has writes to repeat, even if the lost one had no transfer: a sender keeps no record of its receivers. After an incomplete import, new organizations have invoice numbers above 10^12.

Test: `LostWritesTest.refusesOlderExportBesideIncompleteOneWithTransfers`.
