#include "tools/cli/series/series_watch.hpp"

#include <set>

namespace tandem::cli {
namespace {

// A store may charge for what is read, so a step stops at either of these.
constexpr std::uint64_t bytes_in_a_step = std::uint64_t{4} << 20U;
constexpr std::size_t objects_in_a_step = 32;
constexpr std::chrono::minutes series_is_listed_every{10};  // Listing a day's cuts takes seconds.

}  // namespace

std::optional<std::string> SeriesWatch::find_damage(ObjectStore& store, WallTime now) {
    if (now - listed_ >= series_is_listed_every) {
        if (std::optional<std::string> missing = find_missing(store)) return missing;
        listed_ = now;
    }
    std::vector<std::string> keys;
    for (std::uint64_t bytes = 0;
         bytes < bytes_in_a_step && keys.size() < std::min(objects_in_a_step, objects_.size());) {
        const Object& object = objects_[(next_ + keys.size()) % objects_.size()];
        keys.push_back(object.key);
        bytes += object.bytes;
    }
    std::optional<std::string> damaged = find_damaged_object(store, keys);
    if (!keys.empty()) next_ = (next_ + keys.size()) % objects_.size();
    return damaged;
}

std::optional<std::string> SeriesWatch::find_missing(ObjectStore& store) const {
    const std::string folder = data_folder_of(series_.name());
    std::set<std::string> found;
    for (const ObjectStore::Entry& entry : store.list(folder, "")) found.insert(folder + entry.name);
    for (const Object& object : objects_) {
        if (!found.contains(object.key)) return object.key;
    }
    return std::nullopt;
}

}  // namespace tandem::cli
