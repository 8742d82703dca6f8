// Encrypts a backup under a key file (journal/encrypted-backups.md). Every function throws std::runtime_error, saying
// what is wrong.
#pragma once

#include <filesystem>

#include "tools/cli/stores/object_store.hpp"

namespace tandem::cli {

// One that has no file leaves all bytes as they are, so that a backup needs no second way of being written.
class BackupKey {
public:
    BackupKey() = default;
    // An empty path is no file.
    explicit BackupKey(const std::filesystem::path& file);

    explicit operator bool() const { return !key_.empty(); }
    // Tells keys apart, and reveals nothing of them.
    [[nodiscard]] const std::string& id() const { return id_; }
    [[nodiscard]] std::size_t added_bytes() const;

    // `name` says where in the backup the bytes lie, so that no part of it can stand in for another.
    [[nodiscard]] std::string encrypt(std::string_view name, ByteView bytes) const;
    // Empty if they are damaged.
    [[nodiscard]] std::optional<std::string> decrypt(std::string_view name, std::string bytes) const;

private:
    [[nodiscard]] std::string key_for(std::string_view name) const;

    std::string key_;
    std::string id_;
};

// The same place, whose objects are encrypted unless they are empty. One that is damaged reads as empty.
std::unique_ptr<ObjectStore> with_key(std::unique_ptr<ObjectStore> store, const BackupKey& key);
// A place has one key or none, for good. This throws if it is a backup's, and has another. `store` has no key yet.
void require_key_of(ObjectStore& store, const BackupKey& key);

}  // namespace tandem::cli
