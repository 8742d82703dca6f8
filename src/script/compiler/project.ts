// A program that was written for 0.6 had copies of its objects, and may give other answers now that it shares them. So
// a project of that time builds only once its author has said that they have looked.
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import { BuildError } from "./tools.js";

interface Manifest {
    dependencies?: Record<string, string>;
    devDependencies?: Record<string, string>;
    tandem?: { sharedObjects?: boolean };
}

// module/schema/script_precautions.cpp has the same list.
const patterns = `  1. It changes a stored object, and makes the same change again inside ctx.state. That now counts twice.
  2. It keeps a result of ctx.state to compare with a later one. The result now follows the process.
  3. It fills one object afresh for each entry of a collection. All entries are now that one object.
  4. It puts one object, or a module's constant, in two places, and changes one. Both now change, or the write throws.
Where the program meant a copy, make one, as in { ...order }. Also, a stored object now keeps its own order of keys,
while a message has that of its type, so compare their fields and not their JSON.`;

function findManifest(folder: string): string | undefined {
    const file = path.join(folder, "package.json");
    if (existsSync(file)) return file;
    return path.dirname(folder) === folder ? undefined : findManifest(path.dirname(folder));
}

export function requireSharedObjects(source: string, isConfirmed: boolean): void {
    const file = findManifest(path.dirname(source));
    if (file === undefined) return;
    const text = readFileSync(file, "utf8");
    let manifest: Manifest;
    try {
        manifest = { ...(JSON.parse(text.replace(/^\uFEFF/, "")) as Manifest) };
    } catch (error) {
        throw new BuildError(`${file} is not JSON: ${(error as Error).message}`);
    }
    const usesTandem = (manifest.devDependencies?.tandem ?? manifest.dependencies?.tandem) !== undefined;
    if (!usesTandem || manifest.tandem?.sharedObjects === true) return;
    if (!isConfirmed) {
        throw new BuildError(
            `this project was made for Tandem 0.6, where a process kept copies of objects. It now shares them, as in Node. Look for four patterns:\n${patterns}\n` +
                `Then build once with --shared-objects, which adds "tandem": { "sharedObjects": true } to ${file}.`,
        );
    }
    manifest.tandem = { ...manifest.tandem, sharedObjects: true };
    writeFileSync(file, `${JSON.stringify(manifest, null, /^[ \t]+/m.exec(text)?.[0] ?? "    ")}\n`);
}
