// Reads a series back, a little at each cut, so that its writer does not go on building on an object that is damaged.
#pragma once

#include "tools/cli/series/series.hpp"

namespace tandem::cli {

class SeriesWatch {
public:
    explicit SeriesWatch(const Series& series) : series_(series), listed_(series.begun) {}

    // Later cuts may build on this object.
    void add(std::string key, std::uint64_t bytes) { objects_.push_back({std::move(key), bytes}); }
    // Takes the next step. Returns the key of an object that is missing or damaged.
    std::optional<std::string> find_damage(ObjectStore& store, WallTime now);

private:
    struct Object {
        std::string key;
        std::uint64_t bytes = 0;
    };

    std::optional<std::string> find_missing(ObjectStore& store) const;

    Series series_;
    std::vector<Object> objects_;
    std::size_t next_ = 0;  // To be read.
    WallTime listed_;
};

}  // namespace tandem::cli
