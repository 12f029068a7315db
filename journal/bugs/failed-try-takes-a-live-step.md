# A failed try's code took a step from the live try

Found by an outside test of the SDKs.

**How it showed.** A step failed once. In its second try the inner step `mail` failed once, while `charge` was under way. The first try's slow branch then reached `charge`, and the task failed for good with `two steps are named`.

**The cause.** A retry frees every name that was taken after its step began, its siblings' too. So the failed try's claim found `charge` free, and the live try got the error.

**The fix and the tests** are those of [failed-try-is-told-a-step-failed](failed-try-is-told-a-step-failed.md): no claim displaces another.

Siblings' names are still freed, which is [a bug of its own](retry-frees-siblings-names.md).
