#include "module/stored_file.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>

#include "base/os/error.hpp"
#include "base/os/file.hpp"
#include "module/module_file.hpp"

namespace tandem {
namespace {

// All zeros if it does not lie within the file.
template <class Header>
Header header_at(ByteView content, std::size_t offset) {
    Header header{};
    if (offset <= content.size() && content.size() - offset >= sizeof header) {
        std::memcpy(&header, content.data() + offset, sizeof header);
    }
    return header;
}

void drop_debug_information(ByteView content, int copy) {
    const auto file = header_at<Elf64_Ehdr>(content, 0);
    for (std::size_t place = 0; place < file.e_shnum; ++place) {
        const auto section = header_at<Elf64_Shdr>(content, file.e_shoff + place * sizeof(Elf64_Shdr));
        if (section.sh_type != SHT_PROGBITS || (section.sh_flags & SHF_ALLOC) != 0 || section.sh_size == 0) continue;
        os::checked(::fallocate(copy, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(section.sh_offset),
                                static_cast<off_t>(section.sh_size)),
                    "cannot free a module's debug information");
    }
}

}  // namespace

std::optional<std::string> read_stored_module(const std::filesystem::path& folder, const std::string& name) {
    try {
        std::string content = os::read_file(stored_module_file(folder, name));
        if (module_hash(content) == name) return content;
        return std::nullopt;
    } catch (const std::system_error&) {
        return std::nullopt;
    }
}

std::filesystem::path copy_to_memory(ByteView content, DebugInformation debug) {
    const std::string name = module_hash(content) + ".so";
    // Never closed: the loader knows a library by its path, and would take a later one with this number for this one.
    const int copy = os::checked(::memfd_create(name.c_str(), MFD_CLOEXEC), "cannot create a file in memory");
    // With the process's number in place of "self", so that a debugger finds the symbols.
    std::filesystem::path path = std::filesystem::canonical("/proc/self") / "fd" / std::to_string(copy);
    os::File(path, O_WRONLY).write_at(0, content);
    if (debug == DebugInformation::dropped) drop_debug_information(content, copy);
    return path;
}

}  // namespace tandem
