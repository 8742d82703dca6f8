"""Usage: translate.py ENGINE.wasm PART.c...

Turns WebAssembly into C that has no variable outside its machine (machine.h), burns fuel and marks what it writes.
The functions are shared out among the parts, so that they compile side by side.
"""

import sys
from pathlib import Path

from wasm_file import SYSTEM_CALL, Function, Module, read_module
from wasm_function import Translation, declaration


def arguments_of(function: Function) -> str:
    return "".join(f", local{place}" for place in range(len(function.signature.parameters)))


def declarations(module: Module) -> str:
    lines = ['#include "instructions.h"', "#pragma GCC visibility push(hidden)",
             f"extern const TableEntry wasm_table[{max(module.table) + 1}];"]
    return "\n".join(lines + [f"{declaration(function)};" for function in module.functions]) + "\n"


def call_of_host(function: Function) -> str:
    """The host may call the engine again, and those calls count on from this depth."""
    if function.imported_as == SYSTEM_CALL:
        return f"{declaration(function)} {{ tandem_machine_trap(m, machine_broken); }}\n"
    call = f"tandem_host_{function.imported_as}(m{arguments_of(function)})"
    return (f"{declaration(function)} {{\nconst u32 outer = m->depth;\nm->depth = depth;\n"
            f"const {function.signature.result} result = {call};\nm->depth = outer;\nreturn result;\n}}\n")


def call_from_host(name: str, function: Function) -> str:
    head = declaration(Function(function.signature, f"tandem_engine_{name}")).replace(", u32 depth", "")
    return f"{head} {{ return {function.name}(m, m->depth{arguments_of(function)}); }}\n"


def table(module: Module) -> str:
    entries = [f"[{place}] = {{{module.signatures.index(function.signature) + 1}, {function.name}}},\n"
               for place, function in module.table.items()]
    return f"const TableEntry wasm_table[] = {{\n{''.join(entries)}}};\n"


def initialization(module: Module) -> str:
    lines = [f"m->stack_pointer = {module.stack_pointer};", f"tandem_machine_grow(m, {module.pages});"]
    for address, data in module.data.items():
        lines.append(f"static const u8 at{address}[] = {{{','.join(map(str, data))}}};")
        lines.append(f"memcpy(MEMORY + {address}, at{address}, sizeof at{address});")
    return "\n".join(["void tandem_machine_initialize(Machine* m) {", *lines, "}\n"])


def main(source: Path, parts: list[Path]) -> None:
    module = read_module(source.read_bytes())
    pieces = [call_of_host(function) if function.imported_as else Translation(module, function).run()
              for function in module.functions]
    pieces += [call_from_host(name, function) for name, function in module.exports.items()]
    pieces += [table(module), initialization(module)]

    # Neighbours stay together, since they tend to call each other.
    texts = [[declarations(module)] for _ in parts]
    total, written = sum(map(len, pieces)), 0
    for piece in pieces:
        texts[written * len(parts) // total].append(piece)
        written += len(piece)
    for part, text in zip(parts, texts):
        part.write_text("".join(text))


if __name__ == "__main__":
    main(Path(sys.argv[1]), [Path(name) for name in sys.argv[2:]])
