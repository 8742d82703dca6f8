#include "runtime/deploy/module_folder.hpp"

#include <fmt/format.h>

#include <charconv>

#include "module/module.hpp"

namespace tandem {

ModuleSource modules_in(const std::filesystem::path& folder, const LibraryOpener& open) {
    return [folder, open](ModuleHash hash) {
        return Module::load(folder / fmt::format("{:016x}.so", static_cast<std::uint64_t>(hash)), open);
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
