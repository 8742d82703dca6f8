// The lines of one batch whose outcomes the gateway lacks. A line that was given up stays among them, so that no later
// line to its process is applied ahead of the client's repeat of it.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/input_notes.hpp"

namespace tandem {

// Lines go by the numbers of their calls, which rise. The open lines of each process are linked in a list.
class BatchOrder {
public:
    void add(std::uint64_t call, ByteView process) {
        const auto place = static_cast<Place>(lines_.size());
        const std::uint64_t hash = hash64(process);
        const Place earlier = std::exchange(last_open_.try_emplace(hash, nowhere).first->second, place);
        if (earlier != nowhere) lines_[earlier].later = place;
        lines_.push_back({call, hash, earlier});
        if (place == 0 || lines_[place - 1].call + 1 != call) runs_.push_back({call, place});
    }

    // Once for each line.
    void settle(std::uint64_t call) {
        const Line& line = lines_[place_of(call)];
        if (line.earlier != nowhere) lines_[line.earlier].later = line.later;
        (line.later != nowhere ? lines_[line.later].earlier : last_open_[line.process]) = line.earlier;
    }

    // The latest earlier line to the same process that is open. This one must be open too.
    [[nodiscard]] std::optional<std::uint64_t> before(std::uint64_t call) const {
        const Place earlier = lines_[place_of(call)].earlier;
        return earlier == nowhere ? std::nullopt : std::optional(lines_[earlier].call);
    }

    [[nodiscard]] bool has_open_line_to(ByteView process) const {
        const auto last = last_open_.find(hash64(process));
        return last != last_open_.end() && last->second != nowhere;
    }

    [[nodiscard]] input_note::InBatch note_for(std::uint64_t call, bool is_resent) const {
        const std::uint64_t first = lines_.front().call;
        const std::optional<std::uint64_t> earlier = before(call);
        return {first, call - first + 1, earlier ? *earlier - first + 1 : 0, is_resent};
    }

private:
    using Place = std::uint32_t;  // In `lines_`.
    static constexpr Place nowhere = ~Place{0};

    struct Line {
        std::uint64_t call = 0;
        std::uint64_t process = 0;
        Place earlier = nowhere;
        Place later = nowhere;
    };
    // The first of some lines with no other call between them.
    struct Run {
        std::uint64_t call = 0;
        Place place = 0;
    };

    [[nodiscard]] std::size_t place_of(std::uint64_t call) const {
        const Run& run = *std::prev(std::ranges::upper_bound(runs_, call, {}, &Run::call));
        return run.place + (call - run.call);
    }

    std::vector<Line> lines_;
    std::vector<Run> runs_;
    boost::unordered_flat_map<std::uint64_t, Place> last_open_;  // By process.
};

}  // namespace tandem
