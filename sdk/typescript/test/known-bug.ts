import { type TestContext, test } from "node:test";

/**
 * Defines a test that is expected to fail, because it shows a bug that is still open.
 * It is reported as skipped if its error matches `failure`, and otherwise fails. With BERTH_KNOWN_BUGS=show it is an ordinary test.
 * That shows how it fails, for whoever fixes the bug, and is off by default because it would fail CI. It has no gain to measure: see journal/bugs/NAME.md.
 */
export function knownBug(bug: string, failure: RegExp, name: string, body: (t: TestContext) => unknown): void {
  test(name, async (t) => {
    try {
      await body(t);
    } catch (error) {
      if (process.env.BERTH_KNOWN_BUGS === "show" || !failure.test(String(error))) throw error;
      return t.skip(`known bug: ${bug}`);
    }
    if (process.env.BERTH_KNOWN_BUGS === "show") return;
    throw new Error(`the test no longer shows the bug ${bug}. If that is fixed, remove this mark and its known issue.`);
  });
}
