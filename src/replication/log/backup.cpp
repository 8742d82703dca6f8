#include "replication/log/backup.hpp"

#include "base/rare.hpp"

namespace tandem {

bool Backup::heed(BoxId from, Epoch epoch, LogIndex committed) {
    if (epoch != epoch_ || from != primary_) {
        TANDEM_RARE("frame from an ended epoch");
        ++lane_.figures.frames_dropped;
        return false;
    }
    // Nothing commits in this epoch without this member, so the first commit point heard is where the epoch began.
    if (!std::exchange(log_has_begun_, true)) replica_.start_log_after({Term{}, committed});
    if (committed > replica_.log().durable()) {
        replica_.mark_damaged("it lacks committed entries");
        return false;
    }
    // Every member has every committed entry, so there is no need to compare those.
    matched_ = std::max(matched_, committed);
    if (committed > replica_.log().committed()) replica_.commit_through(committed);
    return true;
}

void Backup::on(BoxId from, const peer::Append& append) {
    if (!heed(from, append.epoch, append.committed)) return;
    for_each_entry(append.entries, [&](const Entry& entry, ByteView bytes) { take(entry, bytes); });
}

void Backup::take(const Entry& entry, ByteView bytes) {
    const LogIndex index = entry.position.index;
    if (index != matched_ + 1) return;  // A repeat, or beyond a gap that the next probe will find.
    if (index <= replica_.log().last()) {
        // Cutting only what differs matters: an entry that is already here may be committed without anyone knowing.
        if (replica_.log().term_at(index) == entry.position.term) {
            matched_ = index;
            return acknowledge();
        }
        replica_.cut_after(matched_);
    }
    replica_.append(entry, bytes);
    matched_ = index;
}

void Backup::on(BoxId from, const peer::Probe& probe) {
    if (!heed(from, probe.epoch, probe.committed)) return;
    report_standing(matched_ < probe.sent ? std::optional(probe.stamp) : std::nullopt);
}

void Backup::install(const ShardSnapshot& snapshot) {
    if (heed(primary_, epoch_, snapshot.position.index)) replica_.install(snapshot);
}

void Backup::acknowledge() {
    if (held() <= acknowledged_) return;
    acknowledged_ = held();
    lane_.send(primary_, peer::Ack{replica_.shard(), epoch_, acknowledged_});
}

void Backup::sweep() {
    if (replica_.log().base().index < replica_.log().committed()) replica_.catch_up();
    if (behind() || replica_.fault()) report_standing(std::nullopt);
}

void Backup::report_standing(std::optional<Instant> missed) {
    const auto& fault = replica_.fault();
    // A former primary has run entries that may yet be replaced, and what came of those says nothing of this log.
    const LogIndex committed = replica_.log().committed();
    const bool fault_stands = fault && fault->step.index <= committed;
    lane_.send(primary_, peer::Standing{.shard = replica_.shard(),
                                        .epoch = epoch_,
                                        .held = held(),
                                        .matched = matched_,
                                        .committed = committed,
                                        .executed = std::min(replica_.executed(), committed),
                                        .behind = behind() && !fault,
                                        .fault = fault_stands ? std::optional(fault->step) : std::nullopt,
                                        .missed = missed});
}

}  // namespace tandem
