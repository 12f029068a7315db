// A CommonJS bundle cannot wait while it is imported. So a module that loads something says so here, and hosts wait for that.

/** Undefined once all has been loaded. */
export let loading: Promise<unknown> | undefined;

export function loadBeforeHosting(load: Promise<unknown>): void {
  const all = Promise.all([loading, load]).then(() => {
    if (loading === all) loading = undefined;
  });
  loading = all;
}
