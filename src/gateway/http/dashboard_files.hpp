// The files of the dashboard folder, compiled into the program by embed_files.cmake.
#pragma once

#include <span>
#include <string_view>

namespace tandem::gateway {

struct EmbeddedFile {
    std::string_view name;
    std::string_view contents;
};

std::span<const EmbeddedFile> dashboard_files();

}  // namespace tandem::gateway
