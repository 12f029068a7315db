# A call from another datacenter never heard why it was refused

## How it showed

An outside test of a changing cluster found it. With a home's only host dead, 8 of 8 calls from elsewhere failed as `timeout` with `"maybe"`, where local ones got `no_host` with `"no"`.

## The cause

The home's gateway retried until the deadline, which the caller's gateway shares. The same went for any lasting `unavailable`.

## The fix

The home gives a forwarded call back once it has only been refused for a second, or when its deadline is near. The caller's gateway goes on retrying, but sends nothing abroad that could not come back in time.

Ending only just before the deadline would not do. The caller's gateway repeats an unanswered attempt after 2.5 s, and is in doubt from then on.

## What it costs

Such a call crosses the wide area once a second, and may fail up to 0.8 s before its deadline.

## The test

`TestAHomeGivesBackAForwardedCallThatIsOnlyRefused` and `TestACallThatItsHomeKeepsRefusingEndsWithThatReason`, in `internal/gateway`.
