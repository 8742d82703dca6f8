// A shard's process records, by name and in a list. The list's order follows from the log alone, so snapshots and
// deploys may go by it; the hash table's order is never seen.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "runtime/process.hpp"

namespace tandem::runtime {

class ProcessTable {
public:
    [[nodiscard]] Process* find(std::string_view name) const {
        const auto found = by_name_.find(name);
        return found == by_name_.end() ? nullptr : *found;
    }
    Process& find_or_add(std::string_view name) {
        Process* const process = find(name);
        return process != nullptr ? *process : add(name);
    }

    // Frees the parts of the record that hold nothing, and the record itself if that is all of them.
    void tidy(Process& process) {
        if (process.ties || !process.instance) tidy_rare(process);
    }

    [[nodiscard]] const std::vector<std::unique_ptr<Process>>& all() const { return all_; }

    // Calls `change(process)` for each one and then tidies it.
    template <class Change>
    void change_each(Change&& change) {
        for (std::size_t place = all_.size(); place-- > 0;) {  // Backwards, since a removal moves the last one.
            Process& process = *all_[place];
            change(process);
            tidy(process);
        }
    }

private:
    struct ByName {
        using is_transparent = void;
        using is_avalanching = void;
        static std::string_view name_of(std::string_view name) { return name; }
        static std::string_view name_of(const Process* process) { return process->name; }
        std::size_t operator()(const auto& key) const { return hash64(name_of(key)); }
        bool operator()(const auto& left, const auto& right) const { return name_of(left) == name_of(right); }
    };

    Process& add(std::string_view name);
    void tidy_rare(Process& process);

    boost::unordered_flat_set<Process*, ByName, ByName> by_name_;
    std::vector<std::unique_ptr<Process>> all_;
};

}  // namespace tandem::runtime
