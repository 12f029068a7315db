// This file is CommonJS because only `require` both loads a module at once, at a time of our choice, and is followed by bundlers.

export = (): unknown => require("ws");
