# TypeScript saved two things that JSON does not keep

**How it showed.** A tester of the clients found it on separate processes, with no fault. An instance of a class that extends `Array` was saved, and read back as a plain array. A property whose key is a symbol was dropped. Both calls succeeded.

**Cause.** The check of what is to be saved looked at neither an array's prototype nor any symbol.

**Fix.** Both throw a `TypeError`, as any other instance does (`storable.ts`). A symbol that is not enumerable passes, since libraries mark objects so. The tester's script then had both calls refused.

**Tests.** "an instance of a class that extends Array is refused" and "a property whose key is a symbol is refused", in `storable.test.ts`.

**Cost.** One more look at each object that is saved, which was not measured. A program that saves such a value must first copy it into plain ones.

**Attacked.** On a real cluster, a reviewing model tried a subclass that was nested, mapped or behind a `Proxy`, an array with a symbol, and an object that inherits from `Array.prototype`, in the state and in `c.kv`. All were refused.
An `arguments` object was saved as a plain one, without its length. It is now refused, in the state and in `c.kv` on a real cluster, and in the test "an arguments object is refused". Other properties that are not enumerable are still not looked at.

**Attacked.** On a cluster, a tester found a nested `arguments` object refused too, and its copies and look-alikes saved rightly. One behind a `Proxy` is still saved as a plain object, without its length, since a `Proxy` hides what it is.
