// The objects of tables that an event has read, or that a replay has made again. None may change.
#pragma once

#include <unordered_set>

#include "script/watch.hpp"

namespace tandem::script {

class TableObjects {
public:
    // With all that the value leads to.
    void add(const Engine& engine, Value value) {
        if (!contains(value)) watch_.add_except(engine, value, [&](Value each) { return !all_.insert(each).second; });
    }

    [[nodiscard]] bool contains(Value object) const { return !all_.empty() && all_.contains(object); }
    [[nodiscard]] bool has_any_changed(const Machine& machine) const { return watch_.find_change(machine).has_value(); }

private:
    Watch watch_;
    std::unordered_set<Value> all_;
};

}  // namespace tandem::script
