# A cursor of feature level 3 passed a lossy promotion once another had followed

Found by an independent tester, a model. After a lossy and then a lossless promotion, a consumer with a cursor of 0.3.0 got 200, and kept 353 dropped changes.

Such a cursor names no cluster, and its issuer was inferred only from the latest promotion. A standby now inherits each lossy origin of its primary in `earlier_lossy_origins`.

Test: `ClusterCursorTest.refusesCursorOfLevel3PastCutOfEarlierLossyPromotion`.
