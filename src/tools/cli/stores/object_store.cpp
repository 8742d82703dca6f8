#include "tools/cli/stores/object_store.hpp"

#include <sys/stat.h>

#include <algorithm>

#include "base/os/file.hpp"
#include "io/storage/disk_guest.hpp"

namespace tandem::cli {
namespace {

namespace fs = std::filesystem;

class FolderStore final : public ObjectStore {
public:
    explicit FolderStore(fs::path folder) : folder_(std::move(folder)) {}

    [[nodiscard]] std::string name() const override { return folder_; }

    void put(const std::string& key, ByteView bytes) override try {
        os::create_folder((folder_ / key).parent_path());
        disk_.await_turn(bytes.size());
        os::replace_file(folder_ / key, bytes);
    } catch (const std::system_error& error) {
        using enum std::errc;
        const std::error_code code = error.code();
        if (code != permission_denied && code != operation_not_permitted && code != read_only_file_system) throw;
        throw WriteDenied(error.what());
    }

    std::optional<std::string> get(const std::string& key) override {
        try {
            return os::read_file(folder_ / key);
        } catch (const std::system_error& error) {
            if (error.code() != std::errc::no_such_file_or_directory) throw;
            return std::nullopt;
        }
    }

    std::vector<Entry> list(const std::string& folder, std::string_view start) override {
        std::error_code error;
        const fs::directory_iterator files(folder_ / folder, error);
        if (error && error != std::errc::no_such_file_or_directory)
            throw std::system_error(error, "cannot list " + (folder_ / folder).string());
        std::vector<Entry> entries;
        for (const fs::directory_entry& file : files) {
            std::string name = file.path().filename();
            struct stat status {};
            if (name.starts_with(start) && ::lstat(file.path().c_str(), &status) == 0)
                entries.push_back({std::move(name), WallTime(std::chrono::seconds(status.st_mtim.tv_sec))});
        }
        return entries;
    }

    void remove(const std::string& key) override { fs::remove(folder_ / key); }

private:
    fs::path folder_;
    storage::DiskGuest disk_{folder_};
};

}  // namespace

std::unique_ptr<ObjectStore> open_folder(std::string folder) {
    return std::make_unique<FolderStore>(std::move(folder));
}

bool is_claimed_for_backups(ObjectStore& store) {
    return store.get(marker_key).has_value();
}

void claim_for_backups(ObjectStore& store) {
    // A disk's root has lost+found, and a crash can leave the marker's draft.
    const auto is_foreign = [](const ObjectStore::Entry& entry) {
        return entry.name != "lost+found" && entry.name != std::string(marker_key) + ".new";
    };
    // In this order, a backup that claims the place meanwhile is not taken for a stranger.
    const bool is_empty = std::ranges::none_of(store.list("", ""), is_foreign);
    if (is_claimed_for_backups(store)) return;
    if (!is_empty) throw std::runtime_error(store.name() + " is neither empty nor a backup");
    store.put(marker_key, "");
}

}  // namespace tandem::cli
