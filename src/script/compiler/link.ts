// Links a plan with the engine, and with any C++ types, into an ordinary module. Then checks it as a cluster would.
import { spawnSync } from "node:child_process";
import { copyFileSync, mkdirSync, mkdtempSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { BuildError, home } from "./tools.js";

const prefix = path.join(home, "../../..");

const embeddedPlan = `
    .section .note.GNU-stack, "", @progbits
    .section .rodata
    .globl tandem_script_plan, tandem_script_plan_size
    .balign 8
tandem_script_plan_size: .quad .Lend - tandem_script_plan
tandem_script_plan: .incbin "plan"
.Lend:
`;

/** The rules of all time zones take half a megabyte, so a module that never asks for one gets this instead. */
const noZones = `
    .globl tandem_zone_count, tandem_zone_table
    .balign 4
tandem_zone_table:
tandem_zone_count: .long 0
`;

/** As tandem_add_module compiles. */
const cppOptions = [
    ...["-std=c++20", "-O2", "-fPIC", "-fvisibility=hidden", "-fvisibility-inlines-hidden", "-g2", "-fno-var-tracking"],
    ...[
        "-ffp-contract=off",
        "-ftrivial-auto-var-init=zero",
        "-fno-lifetime-dse",
        "-DEIGEN_NO_CPUID",
        "-DEIGEN_FAST_MATH=0",
    ],
    ...["-DTANDEM_MODULE_ENTRY=tandem_native_module", `-I${path.join(prefix, "include")}`],
];

function run(folder: string, program: string, ...parameters: string[]): string | undefined {
    const { error, status, stderr } = spawnSync(program, parameters, {
        cwd: folder,
        encoding: "utf8",
        maxBuffer: 1 << 28,
    });
    if (error) throw new BuildError(`cannot run ${program}, which builds the module: ${error.message}`);
    return status === 0 ? undefined : stderr.trim();
}

export function link(plan: Buffer, cppFiles: string[], needsZones: boolean, output: string): void {
    const folder = mkdtempSync(path.join(tmpdir(), "tandem-build-"));
    try {
        const hasZones = needsZones || cppFiles.length > 0;
        writeFileSync(path.join(folder, "plan"), plan);
        writeFileSync(path.join(folder, "plan.s"), embeddedPlan + (hasZones ? "" : noZones));
        const archives = ["libscript.a", "libmath.a", ...(hasZones ? ["libzones.a"] : [])];
        const failure =
            run(
                ...([folder, "g++", "-shared", "-gz", "-o", "module.so", "plan.s"] as const),
                ...(cppFiles.length > 0 ? cppOptions : []),
                ...cppFiles.map((file) => path.resolve(file)),
                `-Wl,--version-script=${path.join(home, "module.exports")},--gc-sections,-z,defs,-u,tandem_module`,
                ...archives.map((archive) => path.join(home, archive)),
            ) ?? run(folder, path.join(prefix, "bin/tandem"), "check-module", "module.so");
        if (failure !== undefined) {
            throw new BuildError(
                failure.replace("TANDEM_MODULE threw", "the module cannot start").replace(/^module\.so/, output),
            );
        }
        // A program that has the old file open, or mapped, must not see it change.
        mkdirSync(path.dirname(output), { recursive: true });
        copyFileSync(path.join(folder, "module.so"), `${output}.new`);
        renameSync(`${output}.new`, output);
    } finally {
        rmSync(folder, { recursive: true });
    }
}
