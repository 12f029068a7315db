# `berth upgrade finish` succeeded though no node was upgraded

## How it showed

It showed when the upgrade tests first ran against 0.2.0. With every node back on that release, the new command said "The cluster is at version 2." and exited with 0.

## The cause

The command knew an old node only by its lack of the route. A node of 0.2.0 has the route, and finishes its own upgrade.

## The fix

The command fails as `not_upgraded` unless the cluster has reached the command's own version.

## The test

`TestAnUpgradeFailsNoCall/0.2.0`, in `test/e2e`, which failed without the fix.
