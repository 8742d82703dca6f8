// Finds the TypeScript compiler and esbuild: the project's own if it has them, and otherwise Debian's.
import { createHash } from "node:crypto";
import { createRequire } from "node:module";
import path from "node:path";
import type * as Esbuild from "esbuild";
import type TypeScript from "typescript";

/** A mistake in the user's program or setup. Its message is all that is shown. */
export class BuildError extends Error {}

const debianFolders = ["/usr/share/nodejs", "/usr/lib/x86_64-linux-gnu/nodejs"];

export let ts: typeof TypeScript;
export let esbuild: typeof Esbuild;

function load(name: string, source: string): unknown {
    const require = createRequire(source);
    for (const candidate of [name, ...debianFolders.map((folder) => path.join(folder, name))]) {
        try {
            require.resolve(candidate);
        } catch {
            continue;
        }
        // Only Debian's own Node looks in those folders, so its esbuild may not find its other half.
        if (name === "esbuild" && candidate !== name) process.env.ESBUILD_BINARY_PATH = "/bin/esbuild";
        return require(candidate);
    }
    throw new BuildError(`${name} is not installed. In the project, run: npm install --save-dev typescript@5 esbuild`);
}

export function loadTools(source: string): void {
    ts = load("typescript", source) as typeof TypeScript;
    esbuild = load("esbuild", source) as typeof Esbuild;
    if (!/^(4\.[89]|5\.)/.test(ts.version)) {
        throw new BuildError(
            `Tandem needs TypeScript 4.8 to 5.9, and this is ${ts.version}. Run: npm install --save-dev typescript@5`,
        );
    }
}

export function shortHash(text: string): string {
    return createHash("sha256").update(text).digest("base64url").slice(0, 6);
}

/** Where this program is installed, with the files that go into every module. */
export const home = __dirname;
