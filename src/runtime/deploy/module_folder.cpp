#include "runtime/deploy/module_folder.hpp"

#include <fmt/format.h>

#include <charconv>
#include <fstream>
#include <thread>

#include "module/module.hpp"
#include "module/stored_file.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration fetch_patience = 10s;
constexpr Duration look_gap = 20ms;

CopyInMemory copy_or_await(const std::filesystem::path& folder, ModuleHash hash, DebugInformation debug,
                           Duration patience) {
    const std::string name = fmt::format("{:016x}", static_cast<std::uint64_t>(hash));
    for (const Instant deadline = steady_now() + patience;; std::this_thread::sleep_for(look_gap)) {
        if (auto copy = copy_stored_module_to_memory(folder, name, debug)) return copy;
        if (steady_now() >= deadline) break;
        const std::ofstream note(wanted_modules_folder(folder) / name);
    }
    throw std::runtime_error(fmt::format("{} is missing or damaged", stored_module_file(folder, name).string()));
}

std::shared_ptr<const Module> load_from(const CopyInMemory& copy, const LibraryOpener& open) {
    struct Opened {
        CopyInMemory copy;
        Library library;  // It is closed first.
    };
    return Module::load(*copy, [&](const std::filesystem::path& file) {
        const auto opened = std::make_shared<Opened>(Opened{copy, open(file)});
        return Library(opened, opened->library.get());
    });
}

}  // namespace

ModuleSource modules_in(const std::filesystem::path& folder, const LibraryOpener& open) {
    return [folder, open](ModuleHash hash) {
        return load_from(copy_or_await(folder, hash, DebugInformation::dropped, fetch_patience), open);
    };
}

ModuleSource modules_for_debugging_in(const std::filesystem::path& folder) {
    return [folder](ModuleHash hash) {
        return load_from(copy_or_await(folder, hash, DebugInformation::kept, {}), open_library);
    };
}

ModuleHash parse_module_hash(std::string_view digits) {
    std::uint64_t hash = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), hash, 16);
    if (!digits.empty() && (error != std::errc{} || end != digits.end())) {
        throw std::runtime_error(fmt::format("{:?} is not a module's hash", digits));
    }
    return ModuleHash{hash};
}

}  // namespace tandem
