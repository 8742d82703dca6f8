// Runs a process's class in Node itself, whose answers are the ones that Tandem must give.
import { execFileSync } from "node:child_process";
import { compileFunction } from "node:vm";

export type Handlers = Record<string, ((ctx: object, message: object) => unknown) | undefined>;
export type ProcessClass = Handlers & (new () => Handlers);

/** A Map stands for a Store, so a program must not count on the order of a Store's keys. */
export function loadInNode(program: string, name: string, exports: object = {}): ProcessClass {
    const code = execFileSync("esbuild", ["--loader=ts", "--format=cjs"], { input: program, encoding: "utf8" });
    const module = { exports: {} as Record<string, ProcessClass> };
    const run = compileFunction(`"use strict"; ${code}`, ["module", "require"]);
    Reflect.apply(run, undefined, [module, () => ({ Store: Map, ...exports })]);
    return module.exports[name] as ProcessClass;
}
