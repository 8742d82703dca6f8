#include "tools/replay/replayed_log.hpp"

namespace tandem {

ReplayedLog::ReplayedLog(ShardId shard, const Chain& chain, const Commits& commits)
    : transcripts_(chain.start.index), committed_(chain.start.index) {
    for (const ByteView bytes : chain.entries) {
        const Entry& entry = entries_.emplace_back(wire::decode<Entry>(bytes).value());
        if (auto park = park_in(entry)) parks_.push_back(std::move(*park));
        transcripts_.read(entry);
        if (commits.covers(shard, entry.position)) committed_ = entry.position.index;
    }
    transcripts_.commit_through(committed_);
}

bool ReplayedLog::is_certain(const Entry& entry) const {
    return entry.position.index <= transcripts_.committed_through();
}

bool ReplayedLog::uncover_failure(std::string_view process, WallTime since, WallTime until) {
    const std::string lead_in = std::string(process) + " on ";  // Of the reason for any step's failure.
    Buffer scratch;
    for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->time >= since; ++entry) {
        if (entry->time > until) continue;
        const LogIndex index = entry->position.index;
        const auto is_its_park = [&](const event::Park& park) {
            return park.step.index == index && park.reason.starts_with(lead_in);
        };
        if (std::erase_if(parks_, is_its_park) != 0) uncovered_ = index;
        const auto on_failure = [&](const runtime::line::Failure& failure) {
            if (failure.reason.starts_with(lead_in)) uncovered_ = index;
        };
        const ByteView lines = unpack_events(transcript_of(index).value_or(""), scratch).value_or("");
        wire::for_each_frame<runtime::line::Any>(lines, wire::Overloaded{on_failure, [](const auto& /*other*/) {}});
        if (uncovered_ == index) return true;
    }
    return false;
}

runtime::Turn ReplayedLog::turn_for(const Entry& entry, runtime::ShardState& shard, runtime::Workspace& workspace) {
    const LogIndex index = entry.position.index;
    return {shard, workspace, nullptr, parks_, index == uncovered_ ? std::nullopt : transcript_of(index)};
}

std::optional<ByteView> ReplayedLog::transcript_of(LogIndex index) {
    return index <= transcripts_.logged_through() ? std::optional(transcripts_.logged(index, pieces_)) : std::nullopt;
}

}  // namespace tandem
