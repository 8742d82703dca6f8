// Builds the modules in modules/, as they are or with edits, by running `tandem build` as a user does.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { promisify } from "node:util";
import type * as Testing from "tandem/testing";

const { TANDEM_PREFIX: prefix = "", TANDEM_CHECKOUT: checkout = "" } = process.env;
const folder = mkdtempSync(path.join(tmpdir(), "tandem-typescript-"));
process.on("exit", () => rmSync(folder, { recursive: true }));
cpSync(path.join(checkout, "tests/typescript/modules"), folder, { recursive: true });

export const { TestCluster } = (await import(`${prefix}/lib/tandem/typescript/package/testing.js`)) as typeof Testing;
export type Cluster = Testing.TestCluster;
export type Edit = [from: string, to: string];

let files = 0;

export function read(name: string): string {
    return readFileSync(path.resolve(folder, name), "utf8");
}

export function readManual(page: string): string {
    return read(path.join(checkout, "docs", page));
}

export function write(name: string, text: string): void {
    mkdirSync(path.dirname(path.join(folder, name)), { recursive: true });
    writeFileSync(path.join(folder, name), text);
}

/** Resolves with the module's file, or rejects with what the command printed. */
export async function buildFile(name: string, ...options: string[]): Promise<string> {
    const output = path.join(folder, `${++files}.so`);
    const command = ["build", name, "--output", output, ...options];
    await promisify(execFile)(`${prefix}/bin/tandem`, command, { cwd: folder }).catch((failure: unknown) =>
        Promise.reject(new Error((failure as { stderr: string }).stderr)),
    );
    return output;
}

export function buildText(text: string, ...options: string[]): Promise<string> {
    const name = `text${++files}.ts`;
    write(name, text);
    return buildFile(name, ...options);
}

export function buildEdited(name: string, ...edits: Edit[]): Promise<string> {
    const apply = (text: string, [from, to]: Edit): string => {
        assert.ok(text.includes(from), `${name} lacks ${from}`);
        return text.replace(from, to);
    };
    return buildText(edits.reduce(apply, read(name)));
}

/** Changes some of the runtime's code within a module, to other code of that length, so that it acts as an earlier release's. */
export function patchModule(module: string, ...edits: Edit[]): string {
    let bytes = readFileSync(module, "latin1");
    for (const [from, to] of edits) {
        assert.ok(bytes.includes(from) && from.length === to.length, from);
        bytes = bytes.replace(from, to);
    }
    writeFileSync(module, bytes, "latin1");
    return module;
}

/** Such as "faults.ts:12", for the line that has this text. */
export function placeOf(name: string, text: string): string {
    return `${name}:${
        read(name)
            .split("\n")
            .findIndex((line) => line.includes(text)) + 1
    }`;
}

export async function killPrimaryOf(cluster: Cluster, process: string): Promise<void> {
    await cluster.kill(await cluster.primaryOf(process));
}
