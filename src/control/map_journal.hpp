// Keeps the newest map on this box's disk. Two files are overwritten in turn, so a torn write leaves the map before,
// and a sync has no file-system metadata to wait for, as it would after a rename.
#pragma once

#include <array>
#include <filesystem>
#include <string>

#include "base/os/file.hpp"
#include "io/config/box_config.hpp"

namespace tandem {

class MapJournal {
public:
    // Throws std::runtime_error if the folder is another box's, or was written in another format.
    MapJournal(const std::filesystem::path& data, const BoxConfig& config);

    // The map that was found at start. Empty if there was none.
    [[nodiscard]] const std::string& found() const { return found_; }
    // Maps were once kept here, but none can be read.
    [[nodiscard]] bool damaged() const { return damaged_; }

    // The map is durable once this returns. Throws std::system_error.
    void write(ByteView map);

private:
    std::uint64_t cluster_id_;
    BoxId self_;
    std::array<os::File, 2> files_;
    std::array<std::size_t, 2> used_bytes_;  // Beyond these, each file has only zeros.
    std::uint64_t writes_ = 0;
    std::string found_;
    bool damaged_ = false;
};

// The newest map in a data folder, or nothing. It changes no file, so the host may be running.
std::string read_journaled_map(const std::filesystem::path& data);

}  // namespace tandem
