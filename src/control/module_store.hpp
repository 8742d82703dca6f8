// The modules on this box's disk. One that `find` returns is durable, matches its name and has been described.
#pragma once

#include <map>
#include <mutex>

#include "control/control.hpp"

namespace tandem {

constexpr std::size_t largest_module = std::size_t{60} << 20U;  // It must fit in a link's packet.

class ModuleStore {
public:
    // A module that the cluster has already was checked when it entered, perhaps by an earlier version's rules.
    enum class Origin : std::uint8_t { user, cluster };

    // `describer` is the tandem program.
    ModuleStore(std::filesystem::path folder, std::filesystem::path describer);

    // These two may be called from any thread.
    [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
    [[nodiscard]] StoredModulePtr find(const std::string& name) const;

    // These wait for the disk and for a child, and are for one thread at a time.
    // Throws std::runtime_error with the reason if the module is refused, and then keeps nothing.
    StoredModulePtr add(ByteView bytes, Origin origin);
    // Null if the file is missing or damaged.
    StoredModulePtr load(const std::string& name);

private:
    [[nodiscard]] std::filesystem::path file_of(const std::string& name) const { return folder_ / (name + ".so"); }
    StoredModulePtr admit(const std::string& name);

    std::filesystem::path folder_;
    std::filesystem::path describer_;
    mutable std::mutex mutex_;
    std::map<std::string, StoredModulePtr> modules_;
};

}  // namespace tandem
