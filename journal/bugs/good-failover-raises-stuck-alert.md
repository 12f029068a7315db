# A failover that worked raised a critical alert

## How it showed

An outside test of the published examples and alerts found it. One of three datacenters was cut off, and its 20 actors failed over and answered. Two minutes later `BerthFailoverStuck` said that they ran nowhere.

## The cause

The rule fired on `berth_failover_stopped_shards` alone. A cut-off home reports that for the whole cut, since it cannot hear that its actors have gone on.

## The fix

The rule leaves out a home once some datacenter has ended its leases and counts no actor under the present ones. Those that then wait for a home fire the rule's other half. A count of 0 alone would not do: a datacenter that leads no shard reports that too.

## What it costs

The label `dc` must be the datacenter's name, as it is in `deploy/prometheus/prometheus.yml`.

## The test

`TestAlertsFireOnlyWhenTheyShould`, in `test/e2e`, runs the rule in `promtool`.
