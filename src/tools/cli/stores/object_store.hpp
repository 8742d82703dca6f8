// A place for backups: a folder, or a path in a bucket. It holds objects, whose keys look like relative paths.
// Any thread may use it. Every function throws std::runtime_error, saying what is wrong.
#pragma once

#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/ids.hpp"

namespace tandem::cli {

// The place is read-only for this user, which no repeat will change.
struct WriteDenied : std::runtime_error {
    using std::runtime_error::runtime_error;
};

class ObjectStore {
public:
    struct Entry {
        std::string name;
        WallTime written;  // By the store's clock. Not for a folder.
    };

    ObjectStore() = default;
    ObjectStore(const ObjectStore&) = delete;
    ObjectStore& operator=(const ObjectStore&) = delete;
    virtual ~ObjectStore() = default;

    // As the operator gave it.
    [[nodiscard]] virtual std::string name() const = 0;
    // The object appears whole or not at all, and is safe once this returns. It may still appear if this throws.
    virtual void put(const std::string& key, ByteView bytes) = 0;
    [[nodiscard]] virtual std::optional<std::string> get(const std::string& key) = 0;
    // The objects and folders directly in `folder` whose names begin with `start`, in any order. `folder` is empty,
    // or ends with a slash.
    [[nodiscard]] virtual std::vector<Entry> list(const std::string& folder, std::string_view start) = 0;
    // An object or an empty folder, if it is there. With a folder go the old versions that a bucket keeps in it.
    virtual void remove(const std::string& key) = 0;
};

std::unique_ptr<ObjectStore> open_folder(std::string folder);

inline constexpr const char* marker_key = "tandem-backup";

// A backup deletes objects, so its place must be Tandem's own. This marks one that is empty, and refuses any other.
void claim_for_backups(ObjectStore& store);
bool is_claimed_for_backups(ObjectStore& store);

}  // namespace tandem::cli
