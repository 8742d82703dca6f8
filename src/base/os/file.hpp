// Files. Every failure is a std::system_error that names the file.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "base/buffer.hpp"
#include "base/os/fd.hpp"

namespace tandem::os {

class File {
public:
    // `flags` are those of open(2). The file is not inherited by children.
    File(std::filesystem::path path, int flags, mode_t mode = 0600);

    [[nodiscard]] int fd() const { return fd_.get(); }
    [[nodiscard]] const std::filesystem::path& path() const { return path_; }
    [[nodiscard]] std::uint64_t size() const;
    // Returns less than was asked for only at the end of the file.
    [[nodiscard]] std::size_t read_at(std::uint64_t offset, std::span<char> into) const;
    void write_at(std::uint64_t offset, ByteView bytes) const;
    void sync() const;
    // Waits until the disk has taken those bytes, and drops them from the cache. Only `sync` makes them safe.
    void write_back(std::uint64_t offset, std::uint64_t size) const;

private:
    std::filesystem::path path_;
    Fd fd_;
};

// Syncs them all at the same time.
void sync_together(std::span<const File* const> files);

// An empty file for reading and writing, which is gone once it is closed. For a moment its name is `stem` and more.
File create_unnamed_file(const std::filesystem::path& stem);

std::string read_file(const std::filesystem::path& path);

// After a crash the file is either all old or all new; once this returns it is new. Uses `path` + ".new" meanwhile.
void replace_file(const std::filesystem::path& path, ByteView contents, mode_t mode = 0600);

// Makes the creation, renaming and removal of the folder's files survive a power cut.
void sync_folder(const std::filesystem::path& folder);

// Creates the folder and any missing parents, so that they survive a power cut.
void create_folder(const std::filesystem::path& folder);

// Excludes other holders until the result is destroyed or the process ends. Throws if there is one already.
[[nodiscard]] File lock_folder(const std::filesystem::path& folder);

}  // namespace tandem::os
