import { pathToFileURL } from "node:url";

/** Takes `import.meta.url`, which a CommonJS bundle lacks. */
export const moduleUrl = (url: string | undefined): string | URL => url ?? pathToFileURL(__filename);
