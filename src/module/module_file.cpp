#include "module/module_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <tandem/abi.hpp>

#include "base/hash.hpp"
#include "base/os/file.hpp"
#include "module/elf_file.hpp"
#include "module/imports.hpp"
#include "module/instructions.hpp"

namespace tandem {
namespace {

using Offences = std::set<std::string>;

template <std::size_t Count>
bool starts_with_any(std::string_view name, const std::array<std::string_view, Count>& prefixes) {
    return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return name.starts_with(prefix); });
}

void check_imports(const ElfFile& file, Offences& offences) {
    bool has_entry = false;
    for (const ElfSymbol& symbol : file.dynamic_symbols()) {
        if (symbol.defined) {
            has_entry = has_entry || symbol.name == abi::entry_symbol;
        } else if (const auto objection = objection_to_import(symbol.name)) {
            offences.insert(fmt::format("{} {}", demangle(symbol.name), *objection));
        }
    }
    if (!has_entry) throw std::runtime_error("it has no TANDEM_MODULE");
    constexpr std::array<std::string_view, 5> everywhere{"libstdc++.so", "libm.so", "libgcc_s.so", "libc.so",
                                                         "ld-linux"};
    for (const std::string& library : file.needed_libraries()) {
        if (starts_with_any(library, everywhere)) continue;
        offences.insert(fmt::format("{} may differ from box to box. Link it statically", library));
    }
}

// These keep tables and settings in their functions' statics, and never an argument.
bool is_static_of_known_library(std::string_view symbol) {
    constexpr std::array<std::string_view, 3> libraries{"_ZZNSt", "_ZZNKSt", "_ZZN5Eigen"};
    return starts_with_any(symbol, libraries);
}

// Written once by the compiler's support code, a library or the SDK, or never read by a handler.
bool is_harmless_variable(const ElfSymbol& symbol) {
    constexpr std::array<std::string_view, 5> support{"completed.", "DW.ref.", "__dso_handle", "signgam", "__signgam"};
    // A static's guard is judged with the static, and a temporary with the reference that keeps it.
    constexpr std::array<std::string_view, 2> guards_and_temporaries{"_ZGV", "_ZGR"};
    constexpr std::array<std::string_view, 3> libraries{"_ZStL8__ioinit", "_ZN6tandem6detail",
                                                        "_ZZN6tandem12module_entry"};
    return symbol.size == 0 || is_static_of_known_library(symbol.name) || starts_with_any(symbol.name, support) ||
           starts_with_any(symbol.name, guards_and_temporaries) || starts_with_any(symbol.name, libraries);
}

void check_variables(const ElfFile& file, const std::vector<ElfSymbol>& symbols, Offences& offences) {
    std::vector<ElfSymbol> suspects;
    std::ranges::copy_if(symbols, std::back_inserter(suspects), [](const ElfSymbol& symbol) {
        return (symbol.is_writable_data || symbol.is_thread_local) && symbol.defined && !is_harmless_variable(symbol);
    });
    if (suspects.empty()) return;
    // A const std::string lies in writable memory too, because its constructor fills it in.
    const auto declared = file.declarations();
    for (const ElfSymbol& symbol : suspects) {
        if (declared && !symbol.is_thread_local && declared->constants.contains(symbol.address)) continue;
        offences.insert(fmt::format(
            "{} is a mutable global or static, which no snapshot would save. Make it a field of a process, or const{}",
            demangle(symbol.name), declared ? "" : " and build with -g, as tandem_add_module does"));
    }
}

void check_instructions(const ElfFile& file, const std::vector<ElfSymbol>& symbols, Offences& offences) {
    for (const ElfCode& code : file.code()) {
        for (const ForbiddenInstruction& instruction : find_forbidden_instructions(code)) {
            const auto function = std::ranges::find_if(symbols, [&](const ElfSymbol& symbol) {
                return symbol.is_function && instruction.address - symbol.address < symbol.size;
            });
            offences.insert(fmt::format("the instruction {} in {} {}", instruction.mnemonic,
                                        function == symbols.end() ? "the module" : demangle(function->name),
                                        instruction.advice));
        }
    }
}

// Nothing outside the processes changes, so a function with no parameters, not even `this`, has nothing to capture.
// The name tells of all but `this`, also where Clang describes no parameters because it inlined every call.
bool can_capture(const ElfSymbol& variable, const Declarations& declared) {
    const std::string name = demangle(variable.name);
    const std::size_t parameters_end = name.rfind(")::");
    return parameters_end == std::string::npos || name[parameters_end - 1] != '(' ||
           declared.beside_parameters.contains(variable.address);
}

schema::Problem problem_of(const Offences& offences) {
    if (offences.empty()) return std::nullopt;
    return fmt::format("  {}.", fmt::join(offences, ".\n  "));
}

}  // namespace

std::string module_hash(ByteView file_content) {
    return fmt::format("{:016x}", hash64(file_content));
}

schema::Problem check_module(ByteView file_content) {
    Offences offences;
    try {
        const ElfFile file(file_content);
        check_imports(file, offences);
        const std::vector<ElfSymbol> symbols = file.all_symbols();
        if (symbols.empty()) offences.insert("its symbols were stripped, so its globals cannot be checked. Keep them");
        check_variables(file, symbols, offences);
        check_instructions(file, symbols, offences);
    } catch (const std::runtime_error& error) {
        offences = {error.what()};
    }
    return problem_of(offences);
}

schema::Problem check_statics(ByteView file_content, const char* base) {
    const ElfFile file(file_content);
    const std::vector<ElfSymbol> symbols = file.all_symbols();
    // The static _ZZx is initialised on first use if it has a guard _ZGVZx, whose first byte is zero until then.
    std::set<std::string> pending;
    for (const ElfSymbol& guard : symbols) {
        if (guard.is_writable_data && guard.name.starts_with("_ZGVZ") && base[guard.address] == 0) {
            pending.insert("_ZZ" + guard.name.substr(sizeof "_ZGVZ" - 1));
        }
    }
    // Boost's statics are held to being const like any other, and its numbers keep their constants in them.
    std::erase_if(pending, [](const std::string& name) {
        return is_static_of_known_library(name) || name.starts_with("_ZZN5boost") || name.starts_with("_ZZNK5boost");
    });
    if (pending.empty()) return std::nullopt;
    const Declarations declared = file.declarations().value_or(Declarations{});
    Offences offences;
    for (const ElfSymbol& symbol : symbols) {
        if (!pending.contains(symbol.name) || !can_capture(symbol, declared)) continue;
        offences.insert(fmt::format(
            "{} is a static that the first process to reach it would initialise for all the others. If it depends on "
            "the process or the message, drop `static`. If not, make it constexpr, or move it out of the function",
            demangle(symbol.name)));
    }
    return problem_of(offences);
}

std::string read_module_file(const std::filesystem::path& file) {
    return os::read_file(file);
}

}  // namespace tandem
