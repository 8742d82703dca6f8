"""Turns one function of WebAssembly into C, in the terms of instructions.h.

Each place on the operand stack becomes a variable for each type that it holds, and each branch becomes a goto.
"""

from dataclasses import dataclass

from wasm_file import VALUE_TYPES, Function, Module, Reader, Signature

# For each opcode: how many operands it takes, the type of its result, and C with the operands as {0} and {1}.
Operation = tuple[int, str, str]


def integer_comparisons(bits: int) -> list[Operation]:
    ordered = [f"({cast}{bits}){{0}} {sign} ({cast}{bits}){{1}}" for sign in ("<", ">", "<=", ">=") for cast in "su"]
    return [(1, "u32", "!{0}")] + [(2, "u32", text) for text in ["{0} == {1}", "{0} != {1}", *ordered]]


def float_comparisons() -> list[Operation]:
    return [(2, "u32", f"{{0}} {sign} {{1}}") for sign in ("==", "!=", "<", ">", "<=", ">=")]


def integer_arithmetic(bits: int) -> list[Operation]:
    long, shift = "ll" if bits == 64 else "", f"({{1}} & {bits - 1})"
    unary = [f"{{0}} ? __builtin_clz{long}({{0}}) : {bits}", f"{{0}} ? __builtin_ctz{long}({{0}}) : {bits}",
             f"__builtin_popcount{long}({{0}})"]
    binary = ["{0} + {1}", "{0} - {1}", "{0} * {1}", f"DIVIDE_SIGNED(s{bits}, {{0}}, {{1}})", "DIVIDE({0}, /, {1})",
              f"REMAINDER_SIGNED(s{bits}, {{0}}, {{1}})", "DIVIDE({0}, %, {1})", "{0} & {1}", "{0} | {1}", "{0} ^ {1}",
              f"{{0}} << {shift}", f"(s{bits}){{0}} >> {shift}", f"{{0}} >> {shift}",
              f"__builtin_rotateleft{bits}({{0}}, {{1}})", f"__builtin_rotateright{bits}({{0}}, {{1}})"]
    return [(1, f"u{bits}", text) for text in unary] + [(2, f"u{bits}", text) for text in binary]


def float_arithmetic(bits: int) -> list[Operation]:
    short = "f" if bits == 32 else ""
    unary = [f"__builtin_{name}{short}({{0}})" for name in ("fabs", "ceil", "floor", "trunc", "nearbyint", "sqrt")]
    unary.insert(1, "-{0}")
    binary = ["{0} + {1}", "{0} - {1}", "{0} * {1}", "{0} / {1}", "MINIMUM({0}, {1})", "MAXIMUM({0}, {1})",
              f"__builtin_copysign{short}({{0}}, {{1}})"]
    return [(1, f"f{bits}", text) for text in unary] + [(2, f"f{bits}", text) for text in binary]


def truncations(bits: int) -> list[Operation]:
    """They saturate, even where WebAssembly would trap: C leaves the result undefined there."""
    return [(1, f"u{bits}", f"TO_{sign}{bits}({{0}})") for sign in "susu"]


def casts(result: str, *through: str) -> list[Operation]:
    return [(1, result, f"({name}){{0}}") for name in through]


OPERATIONS = dict(enumerate([
    *integer_comparisons(32), *integer_comparisons(64), *float_comparisons(), *float_comparisons(),
    *integer_arithmetic(32), *integer_arithmetic(64), *float_arithmetic(32), *float_arithmetic(64),
    *casts("u32", "u32"), *truncations(32), *casts("u64", "s32", "u32"), *truncations(64),
    *casts("f32", "s32", "u32", "s64", "u64", "f32"), *casts("f64", "s32", "u32", "s64", "u64", "f64"),
    *[(1, to, f"BITS({source}, {to}, {{0}})")
      for source, to in (("f32", "u32"), ("f64", "u64"), ("u32", "f32"), ("u64", "f64"))],
    *casts("u32", "s8", "s16"), *casts("u64", "s8", "s16", "s32"),
], 0x45))
SATURATIONS = truncations(32) + truncations(64)
# The type of the result, and the type in memory.
LOADS = dict(enumerate([(name, name) for name in ("u32", "u64", "f32", "f64")]
                       + [("u32", name) for name in ("s8", "u8", "s16", "u16")]
                       + [("u64", name) for name in ("s8", "u8", "s16", "u16", "s32", "u32")], 0x28))
STORES = dict(enumerate(["u32", "u64", "f32", "f64", "u8", "u16", "u8", "u16", "u32"], 0x36))


def declaration(function: Function) -> str:
    parameters = "".join(f", {name} local{place}" for place, name in enumerate(function.signature.parameters))
    return f"{function.signature.result} {function.name}(Machine* m, u32 depth{parameters})"


@dataclass
class Block:
    label: str
    height: int
    result: str
    is_loop: bool = False
    is_dead: bool = False  # No instruction before it can lead into it.
    awaits_else: bool = False


class Translation:
    def __init__(self, module: Module, function: Function) -> None:
        self.module, self.function, self.code = module, function, Reader(function.code)
        self.locals = list(function.signature.parameters)
        self.stack: list[str] = []
        self.variables: dict[str, str] = {}
        self.lines: list[str] = []
        self.blocks = [Block("done", 0, function.signature.result)]
        self.is_dead = False
        self.makes_calls = False

    def run(self) -> str:
        for count, name in self.code.each(lambda: (self.code.number(), self.code.value_type())):
            for _ in range(count):
                self.variables[f"local{len(self.locals)}"] = name
                self.locals.append(name)
        while self.blocks:
            self.instruction(self.code.byte())
        result = "" if self.function.signature.result == "void" else self.pop()
        variables = [f"{name} {variable} = 0;" for variable, name in self.variables.items()]
        # A function that calls nothing can neither go deep nor take long, but for its loops.
        entry = ["ENTER();"] if self.makes_calls else []
        body = "\n".join([*variables, *entry, *self.lines])
        return f"{declaration(self.function)} {{\n{body}\nreturn {result};\n}}\n"

    def write(self, line: str) -> None:
        if not self.is_dead:
            self.lines.append(line)

    def variable(self, place: int, name: str) -> str:
        self.variables[f"{name}_{place}"] = name
        return f"{name}_{place}"

    def pop(self) -> str:
        return "0" if self.is_dead else self.variable(len(self.stack) - 1, self.stack.pop())

    def pop_many(self, count: int) -> list[str]:
        return [self.pop() for _ in range(count)][::-1]

    def push(self, name: str, value: str) -> None:
        if name == "void":
            self.write(f"{value};")
        elif not self.is_dead:
            self.write(f"{self.variable(len(self.stack), name)} = {value};")
            self.stack.append(name)

    def jump(self, level: int) -> str:
        block = self.blocks[-1 - level]
        if block.is_loop or block.result == "void":
            return f"goto {block.label};"
        value = self.variable(max(len(self.stack) - 1, 0), block.result)
        return f"{{ {self.variable(block.height, block.result)} = {value}; goto {block.label}; }}"

    def leave_by(self, line: str) -> None:
        self.write(line)
        self.is_dead = True

    def open(self, opcode: int) -> None:
        kind = self.code.byte()
        condition = self.pop() if opcode == 0x04 else ""
        block = Block(f"at{self.code.at}", len(self.stack), "void" if kind == 0x40 else VALUE_TYPES[kind],
                      is_loop=opcode == 0x03, is_dead=self.is_dead, awaits_else=opcode == 0x04)
        self.blocks.append(block)
        if block.is_loop:
            self.write(f"{block.label}: BURN();")
        elif block.awaits_else:
            self.write(f"if (!{condition}) goto else_{block.label};")

    def begin_else(self) -> None:
        block = self.blocks[-1]
        self.write(self.jump(0))
        self.is_dead, block.awaits_else = block.is_dead, False
        del self.stack[block.height:]
        self.write(f"else_{block.label}:;")

    def close(self) -> None:
        if self.blocks[-1].awaits_else:
            self.begin_else()
        block = self.blocks.pop()
        self.is_dead = block.is_dead
        del self.stack[block.height:]
        if block.result != "void" and not self.is_dead:
            self.stack.append(block.result)
        if not block.is_loop:
            self.write(f"{block.label}:;")

    def call(self, signature: Signature, callee: str) -> None:
        self.makes_calls = True
        arguments = ", ".join(["m", "depth + 1", *self.pop_many(len(signature.parameters))])
        self.push(signature.result, f"{callee}({arguments})")

    def call_through_table(self) -> None:
        signature, _ = self.module.signatures[self.code.number()], self.code.number()
        pointer = f"{signature.result} (*)({', '.join(['Machine*', 'u32', *signature.parameters])})"
        wanted = self.module.signatures.index(signature) + 1
        self.call(signature, f"(({pointer})FIND(wasm_table, {self.pop()}, {wanted}))")

    def address(self) -> str:
        _, offset = self.code.number(), self.code.number()
        return f"(u64){self.pop()} + {offset}U"

    def operate(self, operation: Operation) -> None:
        count, result, text = operation
        self.push(result, text.format(*self.pop_many(count)))

    def extended(self, opcode: int) -> None:
        if opcode < len(SATURATIONS):
            self.operate(SATURATIONS[opcode])
        elif opcode == 10:
            self.code.expect(0, 0)
            self.operate((3, "void", "copy_block(m, {0}, {1}, {2})"))
        elif opcode == 11:
            self.code.expect(0)
            self.operate((3, "void", "fill_block(m, {0}, {1}, {2})"))
        else:
            raise ValueError(f"{self.function.name} has the unsupported instruction 0xFC {opcode}")

    def instruction(self, opcode: int) -> None:
        code = self.code
        match opcode:
            case 0x00:
                self.leave_by("tandem_machine_trap(m, machine_broken);")
            case 0x01:
                pass
            case 0x02 | 0x03 | 0x04:
                self.open(opcode)
            case 0x05:
                self.begin_else()
            case 0x0B:
                self.close()
            case 0x0C:
                self.leave_by(self.jump(code.number()))
            case 0x0D:
                self.write(f"if ({self.pop()}) {self.jump(code.number())}")
            case 0x0E:
                place = self.pop()
                cases = [f"case {case}: {self.jump(level)}" for case, level in enumerate(code.each(code.number))]
                self.leave_by(f"switch ({place}) {{ {' '.join(cases)} default: {self.jump(code.number())} }}")
            case 0x0F:
                self.leave_by(self.jump(len(self.blocks) - 1))
            case 0x10:
                callee = self.module.functions[code.number()]
                self.call(callee.signature, callee.name)
            case 0x11:
                self.call_through_table()
            case 0x1A:
                self.pop()
            case 0x1B:
                self.operate((3, "void" if self.is_dead else self.stack[-2], "{2} ? {0} : {1}"))
            case 0x20 | 0x21 | 0x22:
                local = code.number()
                if opcode != 0x20:
                    self.write(f"local{local} = {self.pop()};")
                if opcode != 0x21:
                    self.push(self.locals[local], f"local{local}")
            case 0x23:
                code.number()
                self.push("u32", "m->stack_pointer")
            case 0x24:
                code.number()
                self.write(f"m->stack_pointer = {self.pop()};")
            case 0x3F:
                code.expect(0)
                self.push("u32", "m->size / machine_page_bytes")
            case 0x40:
                code.expect(0)
                self.operate((1, "u32", "tandem_machine_grow(m, {0})"))
            case 0x41:
                self.push("u32", f"{code.number(signed=True) % 2**32}U")
            case 0x42:
                self.push("u64", f"{code.number(signed=True) % 2**64}ULL")
            case 0x43 | 0x44:
                bits = 32 if opcode == 0x43 else 64
                self.push(f"f{bits}", f"BITS(u{bits}, f{bits}, {int.from_bytes(code.take(bits // 8), 'little')}ULL)")
            case 0xFC:
                self.extended(code.number())
            case _ if opcode in LOADS:
                self.push(LOADS[opcode][0], f"load_{LOADS[opcode][1]}(m, {self.address()})")
            case _ if opcode in STORES:
                value = self.pop()
                self.write(f"store_{STORES[opcode]}(m, {self.address()}, {value});")
            case _ if opcode in OPERATIONS:
                self.operate(OPERATIONS[opcode])
            case _:
                raise ValueError(f"{self.function.name} has the unsupported instruction {opcode:#x}")
