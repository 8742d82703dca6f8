// A place for backups that lies in memory, and whose requests a test can watch or fail.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "tools/cli/stores/object_store.hpp"

namespace tandem::cli {

class MemoryStore final : public ObjectStore {
public:
    [[nodiscard]] std::string name() const override { return "the store"; }

    void put(const std::string& key, ByteView bytes) override {
        step("put " + key, [&] { objects[key] = {std::string(bytes), now}; });
    }
    std::optional<std::string> get(const std::string& key) override {
        std::optional<std::string> bytes;
        step("get " + key, [&] { bytes = objects.contains(key) ? std::optional(objects[key].first) : std::nullopt; });
        return bytes;
    }
    std::vector<Entry> list(const std::string& folder, std::string_view start) override {
        std::vector<Entry> entries;
        step("list " + folder, [&] {
            for (const auto& [key, object] : objects) {
                if (!key.starts_with(folder + std::string(start))) continue;
                const std::string name = key.substr(0, key.find('/', folder.size())).substr(folder.size());
                if (entries.empty() || entries.back().name != name) entries.push_back({name, object.second});
            }
        });
        return entries;
    }
    void remove(const std::string& key) override {
        step("remove " + key, [&] { objects.erase(key); });
    }

    std::map<std::string, std::pair<std::string, WallTime>> objects;
    WallTime now = WallTime(std::chrono::hours(500'000));
    // It is called before each request with "put KEY" or the like, and afterwards with "after put KEY".
    std::function<void(const std::string&)> meddle = [](const std::string& /*step*/) {};

private:
    void step(const std::string& what, const std::function<void()>& work) {
        meddle(what);
        {
            const std::lock_guard lock(mutex_);
            work();
        }
        meddle("after " + what);
    }

    std::mutex mutex_;
};

}  // namespace tandem::cli
