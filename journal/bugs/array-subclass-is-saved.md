# TypeScript saved two things that JSON does not keep

**How it showed.** A tester of the clients found it on separate processes, with no fault. An instance of a class that extends `Array` was saved, and read back as a plain array. A property whose key is a symbol was dropped. Both calls succeeded.

**Cause.** The check of what is to be saved looked at neither an array's prototype nor any symbol.

**Fix.** Both throw a `TypeError`, as any other instance does (`storable.ts`). A symbol that is not enumerable passes, since libraries mark objects so. The tester's script then had both calls refused.

**Tests.** "an instance of a class that extends Array is refused" and "a property whose key is a symbol is refused", in `storable.test.ts`.

**Cost.** One more look at each object that is saved, which was not measured. A program that saves such a value must first copy it into plain ones.

**Attacked.** On a real cluster, a reviewing model tried a subclass that was nested, mapped or behind a `Proxy`, an array with a symbol, and an object that inherits from `Array.prototype`, in the state and in `c.kv`. All were refused.
An `arguments` object was saved as a plain one, without its length. It is now refused, in the state and in `c.kv` on a real cluster, and in the test "an arguments object is refused". Other properties that are not enumerable are still not looked at.

**Attacked.** On a cluster, a tester found a nested `arguments` object refused too, and its copies and look-alikes saved rightly. One behind a `Proxy` is still saved as a plain object, without its length, since a `Proxy` hides what it is.

**It showed again.** An outside test gave the remainder a script: a property that was not enumerable was gone at the next call, from `c.state` and from `c.kv`.
The check now counts all of an object's own names, and not only those that JSON lists. That refuses such a property wherever a value is saved or sent, a hidden `toJSON`, and an `arguments` object behind a `Proxy`.
"a random value that is saved comes back as it was, or is refused", in `random-values.test.ts`, draws 10,000 values with such flaws. It failed at its 22nd seed.

**Its cost.** JavaScript cannot list an array's names without making a string of each index. To encode 1,000 small objects took 1.06 ms, against 0.75 before, and an array of 100,000 numbers 25 ms, against 4.
That was one run on a busy machine. To spare long arrays would have left the loss in place for them. Keep long lists of numbers in `kv.bytes`.
