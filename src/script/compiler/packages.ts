// The compiler does not follow a function into a package, or into a file in JavaScript. A hash of all its code stands for
// whatever it made, so that a deploy cannot change one that a waiting handler has used (digest.cpp).
import { createHash } from "node:crypto";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import path from "node:path";
import type { Metafile } from "esbuild";
import { esbuild } from "./tools.js";

const hashOf = (text: string | Buffer): string => createHash("sha256").update(text).digest("hex");

/** The folder of the package that a file is in, and the package's name. */
export function packageOf(file: string): [folder?: string, name?: string] {
    const [folder, name] = /.*node_modules\/((?:@[^/]+\/)?[^/]+)/.exec(file) ?? [];
    return [folder, name];
}

/** Files that are not imported count too, or else importing one more would look like a change. */
function hashesIn(folder: string): string[] {
    return readdirSync(folder, { withFileTypes: true }).flatMap((entry) => {
        const name = path.join(folder, entry.name);
        if (entry.isDirectory()) return entry.name === "node_modules" ? [] : hashesIn(name);
        const isCode = /\.([cm]?js|json)$/.test(name) && entry.name !== "package.json";
        return entry.isFile() && isCode ? hashOf(readFileSync(name)) : [];
    });
}

/** The layout and the comments of the program's own files may change. */
function codeOf(file: string): string {
    const text = readFileSync(file, "utf8");
    if (!/\.[cm]?js$/.test(file)) return text;
    return esbuild.transformSync(text, { minifyWhitespace: true, legalComments: "none" }).code;
}

/** Returns the hash for a file of the bundle. It covers all that the file imports, and is 0 for one in TypeScript. */
export function hashPackages({ inputs }: Metafile, root: string): (file: string) => number {
    const unitOf = (file: string): string => packageOf(file)[0] ?? file;
    const units = new Map<string, { hash: string; imports: Set<string> }>();
    for (const [file, { imports }] of Object.entries(inputs)) {
        const [name, place] = [unitOf(file), path.resolve(root, unitOf(file))];
        if (/\.[cm]?ts$/.test(file) || !existsSync(place)) continue;
        const unit = units.get(name) ?? {
            hash: hashOf(name === file ? codeOf(place) : hashesIn(place).sort().join()),
            imports: new Set<string>(),
        };
        for (const imported of imports) unit.imports.add(unitOf(imported.path));
        units.set(name, unit);
    }
    return (file) => {
        if (!units.has(unitOf(file))) return 0;
        const reached = new Set([unitOf(file)]);
        for (const name of reached) units.get(name)?.imports.forEach((imported) => reached.add(imported));
        const hashes = [...reached].flatMap((name) => units.get(name)?.hash ?? []);
        return parseInt(hashOf(hashes.sort().join()).slice(0, 8), 16);
    };
}
