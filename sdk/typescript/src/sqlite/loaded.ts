// Makes an import wait for SQLite, so that even a handler may be the first to import it. Bundlers skip this file: see package.json.

import { loaded } from "./library.js";

await loaded;
