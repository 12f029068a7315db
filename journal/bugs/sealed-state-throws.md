# In TypeScript, a sealed state refused an assignment

**How it showed.** After `Object.seal(c.state)`, assigning a property that still had its unsaved initial value threw, and the call failed.

**The cause.** Such a property is an accessor, so that the host sees it assigned. Its setter redefined it, which a sealed object forbids.

**The fix.** In a sealed object the accessor keeps the new value itself. A frozen object still throws, so a late change does too.

**Test.** "a sealed state takes an assignment…" in `defaults.test.ts`. The fix costs nothing.
