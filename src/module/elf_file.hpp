// Reads an x86-64 shared library from memory or a file, without running any of it.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/os/file.hpp"

struct Elf;

namespace tandem {

struct ElfSymbol {
    std::string name;  // Mangled.
    std::uint64_t address = 0;
    std::uint64_t size = 0;
    bool defined = false;
    bool is_function = false;
    bool is_thread_local = false;
    bool is_writable_data = false;  // Still writable once the library has been relocated.
};

struct ElfCode {
    std::uint64_t address = 0;
    std::string_view bytes;
};

// What only debug information knows of variables, each by its address.
struct Declarations {
    std::set<std::uint64_t> constants;
    std::set<std::uint64_t> beside_parameters;  // The statics of functions that have a parameter or a `this`.
};

struct ElfEnum {
    std::string name;  // With the named namespaces and classes around it.
    std::map<std::string, std::uint64_t> enumerators;
};

class ElfFile {
public:
    // Throws std::runtime_error if the bytes are anything else.
    explicit ElfFile(std::string_view content);
    // Reads only the sections that are asked for. The file must stay open.
    explicit ElfFile(const os::File& file);
    ElfFile(const ElfFile&) = delete;
    ElfFile& operator=(const ElfFile&) = delete;
    ~ElfFile() = default;

    [[nodiscard]] std::vector<ElfSymbol> dynamic_symbols() const;  // Imports and exports.
    [[nodiscard]] std::vector<ElfSymbol> all_symbols() const;      // Empty if the file was stripped.
    [[nodiscard]] std::vector<std::string> needed_libraries() const;
    [[nodiscard]] std::vector<ElfCode> code() const;
    [[nodiscard]] std::optional<Declarations> declarations() const;  // Empty without debug information.
    [[nodiscard]] std::vector<ElfEnum> enums() const;                // Likewise.

private:
    void require_shared_library() const;
    [[nodiscard]] std::vector<ElfSymbol> symbols_in(std::uint32_t section_type) const;

    std::string content_;  // A copy, because libelf may write to it.
    std::unique_ptr<Elf, int (*)(Elf*)> elf_;
};

std::string demangle(const std::string& symbol);

}  // namespace tandem
