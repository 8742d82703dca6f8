// Joins the program, its packages and Tandem's runtime into one script, and notes where each of its lines came from.
import { readFileSync, realpathSync } from "node:fs";
import { builtinModules } from "node:module";
import path from "node:path";
import type * as Esbuild from "esbuild";
import type TS from "typescript";
import type { Outline } from "../runtime/host.js";
import { hashPackages, packageOf } from "./packages.js";
import type { Bundle, Origin } from "./plan.js";
import { forEachNode, type Source } from "./source.js";
import { BuildError, esbuild, home, ts } from "./tools.js";

const runtime = path.join(home, "runtime.js");

/** The numbers of one segment of a source map. Each is a change from the segment before. */
function decodeSegment(segment: string): number[] {
    const digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    const numbers: number[] = [];
    let [value, shift] = [0, 0];
    for (const letter of segment) {
        const digit = digits.indexOf(letter);
        value += (digit & 31) << shift;
        shift += 5;
        if (digit >= 32) continue;
        numbers.push(value & 1 ? -(value >>> 1) : value >>> 1);
        [value, shift] = [0, 0];
    }
    return numbers;
}

function originsIn(mappings: string, isUsers: boolean[]): Origin[] {
    const origins: Origin[] = [];
    let [file, line] = [0, 1];
    mappings.split(";").forEach((segments, row) => {
        let column = 1;
        for (const segment of segments === "" ? [] : segments.split(",")) {
            const [columns = 0, files = 0, lines = 0] = decodeSegment(segment);
            [column, file, line] = [column + columns, file + files, line + lines];
            const sourceLine = isUsers[file] ? line : 0;
            const last = origins.at(-1);
            if (last?.file !== file || last.sourceLine !== sourceLine)
                origins.push({ line: row + 1, column, file, sourceLine });
        }
    });
    return origins;
}

/** esbuild calls the second of two classes Declined2. Its own `keepNames` would slow down the making of every closure. */
function keepNamesOfClasses(source: Source): void {
    const has = (node: TS.Declaration, flag: TS.ModifierFlags): boolean =>
        (ts.getCombinedModifierFlags(node) & flag) !== 0;
    for (const file of source.files) {
        forEachNode(file, (node) => {
            if (!ts.isClassDeclaration(node) || !node.name || has(node, ts.ModifierFlags.Ambient)) return;
            if (node.members.some((it) => it.name?.getText() === "name" && has(it, ts.ModifierFlags.Static))) return;
            const { text } = node.name;
            source.insert(file, node.end, ` Reflect.defineProperty(${text}, "name", { value: "${text}" });`);
        });
    }
}

function pluginFor(source: Source): Esbuild.Plugin {
    const files = new Map(source.files.map((file) => [realpathSync(file.fileName), file]));
    return {
        name: "tandem",
        setup(build) {
            build.onResolve({ filter: /^tandem$/ }, () => ({ path: "runtime", namespace: "tandem" }));
            build.onLoad({ filter: /./, namespace: "tandem" }, () => ({ contents: readFileSync(runtime) }));
            // lodash reads the clock as it loads, only to give up naming its functions if it does that too often.
            build.onLoad({ filter: /\/lodash(-es)?\/(_shortOut|lodash)\.js$/ }, ({ path: name }) => ({
                contents: readFileSync(name, "utf8").replace("nativeNow = Date.now", "nativeNow = () => NaN"),
            }));
            build.onLoad({ filter: /\.[cm]?ts$/ }, ({ path: name }) => {
                const file = files.get(name);
                return file && { contents: source.textWithInsertions(file), loader: "ts" };
            });
        },
    };
}

function explain({ text, location }: Esbuild.Message, folder: string): string {
    const place = location ? `${path.relative(".", path.resolve(folder, location.file))}:${location.line}: ` : "";
    const isOfNode = builtinModules.includes(/^Could not resolve "(?:node:)?(.*)"/.exec(text)?.[1] ?? "");
    return place + text + (isOfNode ? ". A process has nothing of Node: no files, sockets or clock of its own" : "");
}

export async function bundle(source: Source, outline: Outline, scratchPackages: Map<string, TS.Node>): Promise<Bundle> {
    keepNamesOfClasses(source);
    const folder = path.dirname(source.file);
    const entry = [
        `import { start } from "tandem";`,
        `import * as exported from ${JSON.stringify(`./${path.basename(source.file)}`)};`,
        `export default () => start(exported, ${JSON.stringify(outline)});`,
    ];
    const result = await esbuild
        .build({
            stdin: { contents: entry.join("\n"), resolveDir: folder },
            ...{ absWorkingDir: folder, outfile: "bundle.js", write: false as const, logLevel: "silent", bundle: true },
            // The browser's version of a package is the one that needs nothing of Node.
            ...{ platform: "browser", target: "es2022", format: "iife", globalName: "bundle", legalComments: "none" },
            ...{ sourcemap: "external", sourcesContent: false, metafile: true as const, plugins: [pluginFor(source)] },
            banner: { js: "(function (__tandemHost) {" },
            // Until the bundle's own function has returned, its variables lie on the stack and cannot be guarded.
            footer: { js: "return bundle.default(); })" },
        })
        .catch((failure: unknown) => {
            const errors = (failure as Partial<Esbuild.BuildFailure>).errors;
            throw errors ? new BuildError(errors.map((error) => explain(error, folder)).join("\n")) : failure;
        });
    const output = (ending: string): string =>
        result.outputFiles.find((file) => file.path.endsWith(ending))?.text ?? "";
    const map = JSON.parse(output(".map")) as { sources: string[]; mappings: string };
    const isUsers = map.sources.map((file) => !file.startsWith("tandem:") && file !== "<stdin>");
    const hashOf = hashPackages(result.metafile, folder);
    const files = map.sources.map((name, place) => {
        const itsPackage = packageOf(name)[1] ?? "";
        return {
            name,
            package: itsPackage,
            isScratch: !isUsers[place] || scratchPackages.has(itsPackage),
            hash: hashOf(name),
        };
    });
    for (const [name, call] of scratchPackages) {
        if (name === "" || !files.some((file) => file.package === name))
            source.fail(call, `the program uses no package "${name}"`);
    }
    return { code: output(".js"), files, origins: originsIn(map.mappings, isUsers) };
}
