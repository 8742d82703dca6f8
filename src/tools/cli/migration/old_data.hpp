// Finds out whether a data folder needs rules of replay that this program no longer has. It changes no file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "io/config/box_config.hpp"

namespace tandem::cli {

// What needs them, in words. Empty if nothing does, which is so for a folder that is empty or missing.
std::optional<std::string> find_old_data(const std::filesystem::path& data, const BoxConfig& config);
// Throws if anything does, and says to run `tandem migrate` with those options.
void refuse_old_data(const std::filesystem::path& data, const BoxConfig& config, std::string_view migrate_options);

}  // namespace tandem::cli
