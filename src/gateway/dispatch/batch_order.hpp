// The lines of one batch whose outcomes the gateway lacks. A line that was given up stays among them, so that no later
// line to its process is applied ahead of the client's repeat of it.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/input_notes.hpp"

namespace tandem {

// Lines go by the numbers of their calls, which rise.
class BatchOrder {
public:
    void add(std::uint64_t call, ByteView process) {
        if (!first_) first_ = call;
        process_of_.emplace_hint(process_of_.end(), call, hash64(process));
        open_.emplace(hash64(process), call);
    }
    void settle(std::uint64_t call) { open_.erase({process_of_.at(call), call}); }

    // The latest earlier line to the same process that is open.
    [[nodiscard]] std::optional<std::uint64_t> before(std::uint64_t call) const {
        const std::uint64_t process = process_of_.at(call);
        const auto own = open_.lower_bound({process, call});
        if (own == open_.begin() || std::prev(own)->first != process) return std::nullopt;
        return std::prev(own)->second;
    }

    [[nodiscard]] input_note::InBatch note_for(std::uint64_t call, bool is_resent) const {
        const std::uint64_t first = first_.value_or(0);
        const std::optional<std::uint64_t> earlier = before(call);
        return {first, call - first + 1, earlier ? *earlier - first + 1 : 0, is_resent};
    }

private:
    std::optional<std::uint64_t> first_;
    std::map<std::uint64_t, std::uint64_t> process_of_;
    std::set<std::pair<std::uint64_t, std::uint64_t>> open_;  // Each is a process and a call.
};

}  // namespace tandem
