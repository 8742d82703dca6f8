// Looks for bytes in a folder as someone would who knows the formats.
#pragma once

#include <filesystem>
#include <vector>

#include "io/storage/block.hpp"

namespace tandem::storage {

// It tries every page as the start of a block, whichever file that was written for, and unpacks the entries in it.
inline bool file_holds(ByteView file, ByteView wanted) {
    const auto has_it = [&](ByteView bytes) { return bytes.find(wanted) != ByteView::npos; };
    bool found = has_it(file);
    Buffer plain;
    Buffer events;
    for (std::size_t offset = 0; offset < file.size() && !found; offset += page_bytes) {
        const auto block = parse_any_block(file.substr(offset));
        if (!block) continue;
        for_each_entry(plain_payload(*block, plain), [&](const Entry& entry, ByteView /*bytes*/) {
            found |= has_it(unpack_events(entry.events, events).value_or(ByteView{}));
        });
    }
    return found;
}

// It starts again if something goes while it looks, since that may only have been renamed.
auto look_through(const std::filesystem::path& folder, const auto& look) {
    for (;;) {
        try {
            return look();
        } catch (const std::system_error& error) {
            if (error.code() != std::errc::no_such_file_or_directory || !exists(folder)) throw;
        }
    }
}

inline std::vector<std::string> files_that_hold(const std::filesystem::path& folder, ByteView wanted) {
    return look_through(folder, [&] {
        std::vector<std::string> names;
        for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
            if (entry.is_regular_file() && file_holds(os::read_file(entry), wanted)) names.push_back(entry.path());
        }
        return names;
    });
}

}  // namespace tandem::storage
