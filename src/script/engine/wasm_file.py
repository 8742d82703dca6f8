"""Reads the parts of a WebAssembly file that Clang writes for a C program."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

Item = TypeVar("Item")
VALUE_TYPES = {0x7F: "u32", 0x7E: "u64", 0x7D: "f32", 0x7C: "f64"}
SYSTEM_CALL = "(system)"  # Stands for any import from the system, such as the write behind a printf.


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def done(self) -> bool:
        return self.at == len(self.data)

    def take(self, count: int) -> bytes:
        self.at += count
        return self.data[self.at - count:self.at]

    def byte(self) -> int:
        self.at += 1
        return self.data[self.at - 1]

    def number(self, signed: bool = False) -> int:
        value = shift = 0
        while True:
            byte = self.byte()
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value - (1 << shift) if signed and byte & 0x40 else value

    def block(self) -> bytes:
        return self.take(self.number())

    def name(self) -> str:
        return self.block().decode()

    def value_type(self) -> str:
        return VALUE_TYPES[self.byte()]

    def each(self, read: Callable[[], Item]) -> list[Item]:
        return [read() for _ in range(self.number())]

    def expect(self, *expected: int) -> None:
        if tuple(self.take(len(expected))) != expected:
            raise ValueError(f"the file uses a part of WebAssembly that is not supported, before byte {self.at}")

    def constant(self) -> int:
        self.expect(0x41)
        value = self.number(signed=True)
        self.expect(0x0B)
        return value


@dataclass(frozen=True)
class Signature:
    parameters: tuple[str, ...]
    result: str  # Or "void".


@dataclass
class Function:
    signature: Signature
    name: str
    imported_as: str = ""
    code: bytes = b""


@dataclass
class Module:
    signatures: list[Signature] = field(default_factory=list)
    functions: list[Function] = field(default_factory=list)
    exports: dict[str, Function] = field(default_factory=dict)
    table: dict[int, Function] = field(default_factory=dict)
    data: dict[int, bytes] = field(default_factory=dict)
    pages: int = 0
    stack_pointer: int = 0

    def add_function(self, signature: int, imported_as: str = "") -> None:
        self.functions.append(Function(self.signatures[signature], f"wasm{len(self.functions)}", imported_as))

    def read_signature(self, section: Reader) -> None:
        section.expect(0x60)
        parameters, (result,) = section.each(section.value_type), section.each(section.value_type) or ["void"]
        self.signatures.append(Signature(tuple(parameters), result))

    def read_import(self, section: Reader) -> None:
        library, name = section.name(), section.name()
        section.expect(0)
        self.add_function(section.number(), name if library == "env" else SYSTEM_CALL)

    def read_function(self, section: Reader) -> None:
        self.add_function(section.number())

    def read_memory(self, section: Reader) -> None:
        section.expect(0)
        self.pages = section.number()

    def read_global(self, section: Reader) -> None:
        if self.stack_pointer:
            raise ValueError("the only global must be the stack pointer")
        section.expect(0x7F, 1)
        self.stack_pointer = section.constant()

    def read_export(self, section: Reader) -> None:
        name, kind, number = section.name(), section.byte(), section.number()
        if kind == 0:
            self.exports[name] = self.functions[number]

    def read_elements(self, section: Reader) -> None:
        section.expect(0)
        first = section.constant()
        self.table.update(enumerate((self.functions[number] for number in section.each(section.number)), first))

    def read_data(self, section: Reader) -> None:
        section.expect(0)
        address = section.constant()
        self.data[address] = section.block()

    def read_code(self, section: Reader) -> None:
        defined = [function for function in self.functions if not function.imported_as]
        for function, code in zip(defined, section.each(section.block), strict=True):
            function.code = code

    def read_names(self, section: Reader) -> None:
        """They let a profile tell QuickJS's functions apart."""
        while not section.done():
            kind, names = section.byte(), Reader(section.block())
            for _ in range(names.number() if kind == 1 else 0):
                function, name = self.functions[names.number()], names.name()
                function.name += "_" + "".join(letter if letter.isalnum() else "_" for letter in name)


def read_module(content: bytes) -> Module:
    module, file = Module(), Reader(content)
    lists = {1: module.read_signature, 2: module.read_import, 3: module.read_function, 5: module.read_memory,
             6: module.read_global, 7: module.read_export, 9: module.read_elements, 11: module.read_data}
    file.expect(*b"\0asm\1\0\0\0")
    while not file.done():
        kind, section = file.byte(), Reader(file.block())
        if kind in lists:
            for _ in range(section.number()):
                lists[kind](section)
        elif kind == 10:
            module.read_code(section)
        elif kind == 0 and section.name() == "name":
            module.read_names(section)
        elif kind == 8:
            raise ValueError("a start function is not supported")
    return module
