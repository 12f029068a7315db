// The only file system that a connection has. It has one file: that of the statement which is running.

import { capi, heap, library, loaded, wasm } from "./library.js";
import { PAGE_SIZE, type PagedFile } from "./paged.js";

export const VFS_NAME = "berth";

type Mounted = { readonly file: PagedFile; error?: unknown };

let current: Mounted | undefined;

/** Throws what a read or write has thrown, since SQLite may report that as something else, or go on without the page. */
export function withFile<T>(file: PagedFile, use: () => T): T {
  if (current) throw new TypeError("a statement cannot run inside another");
  const mounted: Mounted = { file };
  current = mounted;
  try {
    const result = use();
    if (mounted.error) throw mounted.error;
    return result;
  } catch (error) {
    throw mounted.error ?? error;
  } finally {
    current = undefined;
  }
}

/** No exception may pass through SQLite, whose heap all connections share. */
function attempt<Code>(operation: (file: PagedFile) => Code) {
  if (!current || current.error) return capi.SQLITE_IOERR;
  try {
    return operation(current.file);
  } catch (error) {
    current.error = error;
    return capi.SQLITE_IOERR;
  }
}

const ok = (_?: unknown) => capi.SQLITE_OK;

void loaded.then(() => {
  const io = new capi.sqlite3_io_methods();
  const vfs = new capi.sqlite3_vfs();
  const standard = new capi.sqlite3_vfs(capi.sqlite3_vfs_find(null as never)) as unknown as Record<string, unknown>;
  const { $xRandomness, $xCurrentTime, $xCurrentTimeInt64, $szOsFile } = standard;
  Object.assign(io, { $iVersion: 1 });
  Object.assign(vfs, { $iVersion: 2, $mxPathname: 64, $szOsFile, $xRandomness, $xCurrentTime, $xCurrentTimeInt64 });

  library.vfs.installVfs({
    io: {
      struct: io,
      methods: {
        xRead: (_, into, bytes, at) =>
          attempt((file) => (file.read(heap(into, bytes), Number(at)) ? ok() : capi.SQLITE_IOERR_SHORT_READ)),
        xWrite: (_, from, bytes, at) => attempt((file) => ok(file.write(heap(from, bytes), Number(at)))),
        xTruncate: (_, size) => attempt((file) => ok(file.truncate(Number(size)))),
        xFileSize: (_, out) =>
          attempt((file) => ok(heap(out, 8).writeBigInt64LE(BigInt(file.state.pages * PAGE_SIZE)))),
        xCheckReservedLock: (_, out) => ok(wasm.poke32(out, 0)),
        xFileControl: () => capi.SQLITE_NOTFOUND,
        xSectorSize: () => PAGE_SIZE as never,
        xDeviceCharacteristics: () => 0,
        xClose: () => ok(),
        xSync: () => ok(),
        xLock: () => ok(),
        xUnlock: () => ok(),
      },
    },
    vfs: {
      struct: vfs,
      name: VFS_NAME,
      methods: {
        xOpen(_, _name, file, flags, outFlags) {
          const isDatabase = (flags & capi.SQLITE_OPEN_MAIN_DB) !== 0;
          wasm.poke32(file, isDatabase ? io.pointer : 0);
          if (outFlags) wasm.poke32(outFlags, flags);
          return isDatabase ? ok() : capi.SQLITE_CANTOPEN;
        },
        xAccess: (_, _name, _flags, out) => ok(wasm.poke32(out, 0)),
        xFullPathname: (_, name, bytes, out) => ok(wasm.cstrncpy(out, name, bytes)),
        xDelete: () => ok(),
        xGetLastError: () => ok(),
      },
    },
  });
});
