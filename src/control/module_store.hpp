// The modules on this box's disk, and their descriptions. A description is kept in a file of its own, so a host starts
// without loading any module.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "control/control.hpp"

namespace tandem {

constexpr std::size_t largest_module = std::size_t{60} << 20U;  // It must fit in a link's packet.

class ModuleStore {
public:
    // `describer` is the tandem program.
    ModuleStore(std::filesystem::path folder, std::filesystem::path describer);

    // These four may be called from any thread.
    [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
    // Null until the module has been described.
    [[nodiscard]] StoredModulePtr find(const std::string& name) const;
    // Whether the box can serve by a map with these. It needs the description of what runs. Those of earlier modules
    // only explain old records, so it waits for each only until `stop_waiting_for`.
    [[nodiscard]] bool has_enough_for(const Modules& modules) const;
    void stop_waiting_for(const std::string& name);

    // The rest wait for the disk or for a child, and are for one thread at a time.
    // Mends the file if need be. Throws std::runtime_error with the reason if the module is refused.
    StoredModulePtr add(ByteView bytes, ModuleOrigin origin);
    // Null if there is neither a sound description nor a sound file. Throws std::runtime_error if that does not load.
    StoredModulePtr describe(const std::string& name);
    // Empty if the file is missing or damaged.
    [[nodiscard]] std::optional<std::string> read(const std::string& name) const;
    // The names that nodes have asked for since the last call.
    std::vector<std::string> take_wanted();

private:
    std::filesystem::path folder_;
    std::filesystem::path describer_;
    mutable std::mutex mutex_;
    std::map<std::string, StoredModulePtr> modules_;
    std::set<std::string> not_awaited_;
};

}  // namespace tandem
