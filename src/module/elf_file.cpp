#include "module/elf_file.hpp"

#include <dwarf.h>
#include <elfutils/libdw.h>
#include <gelf.h>

#include <boost/core/demangle.hpp>
#include <stdexcept>

namespace tandem {
namespace {

void require_intact(bool condition) {
    if (!condition) throw std::runtime_error("the file is damaged or cut short");
}

GElf_Shdr header_of(Elf_Scn* section) {
    GElf_Shdr header{};
    require_intact(gelf_getshdr(section, &header) != nullptr);
    return header;
}

std::string string_at(Elf* elf, std::size_t table, std::size_t offset) {
    const char* const text = elf_strptr(elf, table, offset);
    require_intact(text != nullptr);
    return text;
}

// Calls `visit(header, data)` for each section whose header `wanted` accepts.
template <class Wanted, class Visit>
void for_each_section(Elf* elf, Wanted&& wanted, Visit&& visit) {
    for (Elf_Scn* section = elf_nextscn(elf, nullptr); section != nullptr; section = elf_nextscn(elf, section)) {
        const GElf_Shdr header = header_of(section);
        if (!wanted(header)) continue;
        Elf_Data* const data = elf_getdata(section, nullptr);
        require_intact(data != nullptr && data->d_buf != nullptr);
        visit(header, data);
    }
}

bool stays_writable(Elf* elf, std::size_t section_index) {
    if (section_index == SHN_UNDEF || section_index >= SHN_LORESERVE) return false;
    const GElf_Shdr header = header_of(elf_getscn(elf, section_index));
    std::size_t names = 0;
    require_intact(elf_getshdrstrndx(elf, &names) == 0);
    return (header.sh_flags & SHF_WRITE) != 0 && !string_at(elf, names, header.sh_name).starts_with(".data.rel.ro");
}

bool is_declared_const(Dwarf_Die die) {
    constexpr int most_aliases = 64;
    for (int step = 0; step < most_aliases; ++step) {
        Dwarf_Attribute type{};
        if (dwarf_formref_die(dwarf_attr_integrate(&die, DW_AT_type, &type), &die) == nullptr) return false;
        const int tag = dwarf_tag(&die);
        if (tag == DW_TAG_const_type) return true;
        if (tag != DW_TAG_typedef && tag != DW_TAG_array_type && tag != DW_TAG_reference_type) return false;
    }
    return false;
}

std::optional<std::uint64_t> fixed_address(Dwarf_Die& variable) {
    Dwarf_Attribute location{};
    Dwarf_Op* operations = nullptr;
    std::size_t count = 0;
    if (dwarf_attr(&variable, DW_AT_location, &location) == nullptr) return std::nullopt;
    if (dwarf_getlocation(&location, &operations, &count) != 0 || count != 1) return std::nullopt;
    if (operations->atom == DW_OP_addr) return operations->number;
    Dwarf_Attribute indexed{};  // Clang keeps addresses in a table.
    Dwarf_Addr address = 0;
    if (operations->atom != DW_OP_addrx || dwarf_getlocation_attr(&location, operations, &indexed) != 0) return {};
    return dwarf_formaddr(&indexed, &address) == 0 ? std::optional(address) : std::nullopt;
}

bool has_parameters(Dwarf_Die& function) {
    Dwarf_Die child{};
    for (int end = dwarf_child(&function, &child); end == 0; end = dwarf_siblingof(&child, &child)) {
        if (dwarf_tag(&child) == DW_TAG_formal_parameter) return true;
    }
    return false;
}

void collect_declarations(Dwarf_Die unit, Declarations& declared) {
    struct Entry {
        Dwarf_Die die;
        bool beside_parameters;
    };
    for (std::vector<Entry> unvisited{{unit, false}}; !unvisited.empty();) {
        auto [die, beside_parameters] = unvisited.back();
        unvisited.pop_back();
        if (Dwarf_Die sibling{}; dwarf_siblingof(&die, &sibling) == 0)
            unvisited.push_back({sibling, beside_parameters});
        if (dwarf_tag(&die) == DW_TAG_subprogram) beside_parameters = has_parameters(die);
        if (Dwarf_Die child{}; dwarf_child(&die, &child) == 0) unvisited.push_back({child, beside_parameters});
        const auto address = dwarf_tag(&die) == DW_TAG_variable ? fixed_address(die) : std::nullopt;
        if (address && is_declared_const(die)) declared.constants.insert(*address);
        if (address && beside_parameters) declared.beside_parameters.insert(*address);
    }
}

void collect_enums(Dwarf_Die& scope, const std::string& prefix, std::vector<ElfEnum>& enums) {
    Dwarf_Die die{};
    for (int end = dwarf_child(&scope, &die); end == 0; end = dwarf_siblingof(&die, &die)) {
        const int tag = dwarf_tag(&die);
        const char* const name = dwarf_diename(&die);
        Dwarf_Attribute value{};
        if (tag == DW_TAG_enumerator && name != nullptr && !enums.empty()) {
            dwarf_formudata(dwarf_attr(&die, DW_AT_const_value, &value), &enums.back().enumerators[name]);
        } else if (tag == DW_TAG_enumeration_type) {
            enums.push_back({prefix + (name == nullptr ? "" : name), {}});
            collect_enums(die, {}, enums);
        } else if (tag == DW_TAG_namespace || tag == DW_TAG_structure_type || tag == DW_TAG_class_type) {
            collect_enums(die, name == nullptr ? prefix : prefix + name + "::", enums);
        }
    }
}

// False if the file has no debug information.
bool for_each_unit(Elf* elf, const auto& visit) {
    const std::unique_ptr<Dwarf, int (*)(Dwarf*)> dwarf(dwarf_begin_elf(elf, DWARF_C_READ, nullptr), &dwarf_end);
    if (!dwarf) return false;
    Dwarf_Die root{};
    for (Dwarf_CU* unit = nullptr; dwarf_get_units(dwarf.get(), unit, &unit, nullptr, nullptr, &root, nullptr) == 0;) {
        visit(root);
    }
    return true;
}

Elf* open_in_memory(std::string& content) {
    elf_version(EV_CURRENT);
    return elf_memory(content.data(), content.size());
}

Elf* open_in_file(const os::File& file) {
    elf_version(EV_CURRENT);
    return elf_begin(file.fd(), ELF_C_READ, nullptr);
}

}  // namespace

ElfFile::ElfFile(std::string_view content) : content_(content), elf_(open_in_memory(content_), &elf_end) {
    require_shared_library();
}

ElfFile::ElfFile(const os::File& file) : elf_(open_in_file(file), &elf_end) {
    require_shared_library();
}

void ElfFile::require_shared_library() const {
    GElf_Ehdr header{};
    if (gelf_getehdr(elf_.get(), &header) == nullptr || header.e_type != ET_DYN || header.e_machine != EM_X86_64) {
        throw std::runtime_error("it is not an x86-64 shared library. Build one with tandem_add_module");
    }
    std::size_t sections = 0;
    require_intact(elf_getshdrnum(elf_.get(), &sections) == 0 && sections > 0);
}

std::vector<ElfSymbol> ElfFile::dynamic_symbols() const {
    return symbols_in(SHT_DYNSYM);
}

std::vector<ElfSymbol> ElfFile::all_symbols() const {
    return symbols_in(SHT_SYMTAB);
}

std::vector<ElfSymbol> ElfFile::symbols_in(std::uint32_t section_type) const {
    std::vector<ElfSymbol> symbols;
    const auto wanted = [&](const GElf_Shdr& header) { return header.sh_type == section_type; };
    for_each_section(elf_.get(), wanted, [&](const GElf_Shdr& header, Elf_Data* data) {
        GElf_Sym symbol{};
        for (int place = 1; gelf_getsym(data, place, &symbol) != nullptr; ++place) {
            const auto type = GELF_ST_TYPE(symbol.st_info);
            symbols.push_back({.name = string_at(elf_.get(), header.sh_link, symbol.st_name),
                               .address = symbol.st_value,
                               .size = symbol.st_size,
                               .defined = symbol.st_shndx != SHN_UNDEF,
                               .is_function = type == STT_FUNC,
                               .is_thread_local = type == STT_TLS,
                               .is_writable_data = type == STT_OBJECT && stays_writable(elf_.get(), symbol.st_shndx)});
        }
    });
    return symbols;
}

std::vector<std::string> ElfFile::needed_libraries() const {
    std::vector<std::string> libraries;
    const auto wanted = [](const GElf_Shdr& header) { return header.sh_type == SHT_DYNAMIC; };
    for_each_section(elf_.get(), wanted, [&](const GElf_Shdr& header, Elf_Data* data) {
        GElf_Dyn entry{};
        for (int place = 0; gelf_getdyn(data, place, &entry) != nullptr; ++place) {
            if (entry.d_tag == DT_NEEDED) libraries.push_back(string_at(elf_.get(), header.sh_link, entry.d_un.d_val));
        }
    });
    return libraries;
}

std::vector<ElfCode> ElfFile::code() const {
    std::vector<ElfCode> sections;
    const auto wanted = [](const GElf_Shdr& header) { return (header.sh_flags & SHF_EXECINSTR) != 0; };
    for_each_section(elf_.get(), wanted, [&](const GElf_Shdr& header, Elf_Data* data) {
        sections.push_back({header.sh_addr, {static_cast<const char*>(data->d_buf), data->d_size}});
    });
    return sections;
}

std::optional<Declarations> ElfFile::declarations() const {
    Declarations declared;
    if (!for_each_unit(elf_.get(), [&](Dwarf_Die& unit) { collect_declarations(unit, declared); })) return std::nullopt;
    return declared;
}

std::vector<ElfEnum> ElfFile::enums() const {
    std::vector<ElfEnum> enums;
    for_each_unit(elf_.get(), [&](Dwarf_Die& unit) { collect_enums(unit, {}, enums); });
    return enums;
}

std::string demangle(const std::string& symbol) {
    return symbol.starts_with("_Z") ? boost::core::demangle(symbol.c_str()) : symbol;
}

}  // namespace tandem
