#include "module/stored_file.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include "base/os/error.hpp"
#include "base/os/file.hpp"
#include "base/os/shared_mapping.hpp"
#include "module/library.hpp"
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

os::Fd create_in_memory(const std::string& name) {
    return os::Fd(os::checked(::memfd_create((name + ".so").c_str(), MFD_CLOEXEC), "cannot create a file in memory"));
}

// With the process's number in place of "self", so that a debugger finds the symbols.
std::filesystem::path path_of(int descriptor) {
    return std::filesystem::canonical("/proc/self") / "fd" / std::to_string(descriptor);
}

// The loader knows a library by its path, and would take a later one with this descriptor's number for this one.
std::filesystem::path keep_for_good(os::Fd copy) {
    return path_of(copy.release());
}

struct KeptWhileLoaded {
    explicit KeptWhileLoaded(os::Fd file) : copy(std::move(file)) {}
    KeptWhileLoaded(const KeptWhileLoaded&) = delete;
    KeptWhileLoaded& operator=(const KeptWhileLoaded&) = delete;
    ~KeptWhileLoaded() {
        if (is_loaded(path)) std::ignore = copy.release();
    }

    os::Fd copy;
    std::filesystem::path path = path_of(copy.get());
};

// Returns how much could be copied.
std::size_t copy_file(const std::filesystem::path& file, int to) {
    constexpr std::size_t step = std::size_t{1} << 30U;
    const os::Fd from(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
    std::size_t size = 0;
    for (ssize_t count = 0; (count = TEMP_FAILURE_RETRY(::sendfile(to, from.get(), nullptr, step))) > 0;)
        size += static_cast<std::size_t>(count);
    return size;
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

std::filesystem::path copy_to_memory(ByteView content) {
    os::Fd copy = create_in_memory(module_hash(content));
    os::File(path_of(copy.get()), O_WRONLY).write_at(0, content);
    return keep_for_good(std::move(copy));
}

CopyInMemory copy_stored_module_to_memory(const std::filesystem::path& folder, const std::string& name,
                                          DebugInformation debug) {
    os::Fd copy = create_in_memory(name);
    const std::size_t size = copy_file(stored_module_file(folder, name), copy.get());
    if (size == 0) return nullptr;
    const auto mapped = os::map_shared<char>(copy.get(), 0, size, "a module");
    const ByteView content(mapped.get(), size);
    if (module_hash(content) != name) return nullptr;
    if (debug == DebugInformation::dropped) drop_debug_information(content, copy.get());
    const auto kept = std::make_shared<KeptWhileLoaded>(std::move(copy));
    return {kept, &kept->path};
}

}  // namespace tandem
