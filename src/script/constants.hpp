// Names the objects of a module's variables, so that a process which stores one finds that very object there later.
#pragma once

#include <map>
#include <unordered_map>

#include "script/engine.hpp"

namespace tandem::script {

class Constants {
public:
    // Each object is named by the shortest way to it, such as "tariffs.night". The array has each variable's name, and
    // then its value.
    void add_all(const Engine& engine, Value variables);

    // Null if it is none.
    [[nodiscard]] const std::string* name_of(Value object) const {
        if (object > last_) return nullptr;
        const auto found = names_.find(object);
        return found == names_.end() ? nullptr : found->second;
    }

    // Undefined if there is none.
    [[nodiscard]] Value find(const std::string& name) const {
        const auto found = objects_.find(name);
        return found == objects_.end() ? undefined : found->second;
    }

private:
    std::map<std::string, Value> objects_;
    std::unordered_map<Value, const std::string*> names_;
    Value last_ = 0;  // The objects of an event lie after it.
};

}  // namespace tandem::script
