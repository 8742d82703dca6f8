#include "replication/log/replica.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/rare.hpp"
#include "replication/repair/chain.hpp"

namespace tandem {
namespace {

constexpr unsigned most_retries = 16;

}  // namespace

void Replica::append(const Entry& entry, ByteView bytes) {
    const WriteNumber write = lane_.store.append(shard_, entry.position, bytes);
    if (std::exchange(last_write_, write) != write) lane_.unsynced.push_back({write, shard_});
    lane_.figures.journal_bytes += bytes.size();
    log_.append(entry, bytes, write);
    advance_clock_to(entry.time);
    if (auto park = park_in(entry)) uncommitted_parks_.emplace_back(entry.position.index, std::move(*park));
    if (ahead_) feed();
}

void Replica::cut_after(LogIndex index) {
    TANDEM_RARE("log cut");
    log_.cut_after(index);
    std::erase_if(uncommitted_parks_, [&](const auto& park) { return park.first > index; });
    if (fed_ > index) {
        TANDEM_RARE("former primary discards its state");
        reload();
    }
}

void Replica::commit_through(LogIndex index) {
    log_.commit_through(index);
    bool new_verdict = false;
    while (!uncommitted_parks_.empty() && uncommitted_parks_.front().first <= index) {
        latest_verdict_ = uncommitted_parks_.front().first;
        verdicts_.push_back(std::move(uncommitted_parks_.front().second));
        uncommitted_parks_.erase(uncommitted_parks_.begin());
        new_verdict = true;
    }
    if (new_verdict) reload();
    catch_up();
}

// A backup's node replays in runs, because most of what a single entry costs it is cache misses.
void Replica::catch_up() {
    if (state_ == State::live) {
        if (!ahead_ && lane_.now < replay_at_) return;
        // A node's shards keep the same times, so that it is woken once for them all.
        const Duration interval = lane_.tuning.replay_interval;
        replay_at_ = lane_.now + interval - (lane_.now.time_since_epoch() + node_ * interval * 8 / 21) % interval;
        feed();
        log_.forget_committed();
    } else if (state_ != State::reading && log_.bytes() > lane_.tuning.tail_that_stops) {
        log_.forget_committed();  // The node cannot take them, and beyond this bound they wait only on disk.
    }
}

void Replica::start_empty() {
    // An earlier attempt at birth may have left a snapshot, with another seed, that a reload would take for this one's.
    lane_.store.drop(shard_);
    load({}, {});
}

void Replica::execute_ahead(bool ahead) {
    ahead_ = ahead;
    feed();
    catch_up();
}

void Replica::load(Position position, const BinPtr& snapshot) {
    state_ = State::live;
    load_generation_ = ++lane_.last_generation;
    fed_ = executed_ = position.index;
    awaited_.clear();
    Shelved shelved;
    if (snapshot && !snapshot->view().empty()) {
        shelved = snapshot->contents();
        lane_.lend(node_, snapshot);
    }
    lane_.order(node_, to_node::Load{shard_, load_generation_, position, shelved, verdicts_, excused_through_});
}

void Replica::feed() {
    if (state_ != State::live) return;
    for (const LogIndex limit = ahead_ ? log_.last() : log_.committed(); fed_ < limit; fed_ = fed_ + 1) {
        lane_.order(node_, to_node::Execute{log_.between(fed_, fed_ + 1)});
    }
    if (executed_ >= fed_ || (!awaited_.empty() && awaited_.back().through == fed_)) return;
    if (awaited_.empty() || lane_.now - awaited_.back().since > lane_.tuning.lag_that_slows / 8) {
        awaited_.push_back({fed_, lane_.now});
    }
    awaited_.back().through = fed_;
}

void Replica::reload() {
    if (state_ == State::empty || state_ == State::damaged) return;
    state_ = State::reading;
    ran_before_ = std::max(ran_before_, std::min(executed_, log_.committed()));
    load_generation_ = ++lane_.last_generation;
    fed_ = executed_ = {};
    awaited_.clear();
    fault_.reset();
    taken_.reset();
    snapshot_requested_ = false;
    read_ticket_ = ++lane_.last_ticket;
    lane_.store.read(shard_, read_ticket_);
}

bool Replica::retry_what_ran_before() {
    if (!fault_ || fault_->step.index > ran_before_ || ++retries_[fault_->step] > most_retries) return false;
    lane_.alert(fmt::format("shard {} tries again an event that had run without fault: {}", shard_, fault_->reason));
    reload();
    return true;
}

void Replica::on_read(std::uint64_t ticket, const Holdings& holdings) {
    if (state_ != State::reading || ticket != read_ticket_) return;
    const bool snapshot_reaches_log = holdings.snapshot_position.index >= log_.base().index;
    const auto chain = chain_to({&holdings, 1}, snapshot_reaches_log ? holdings.snapshot_position : log_.base());
    if (!chain || chain->end.index > log_.committed()) return mark_damaged("its snapshot or journal is damaged");
    load(chain->start, lane_.ports.shelf().shelve(chain->snapshot));
    for (const ByteView entry : chain->entries) lane_.order(node_, to_node::Execute{entry});
    fed_ = chain->end.index;
    feed();
    log_.forget_committed();
}

void Replica::mark_damaged(std::string_view why) {
    if (state_ == State::damaged) return;
    TANDEM_RARE("copy damaged");
    state_ = State::damaged;
    load_generation_ = ++lane_.last_generation;
    fault_.reset();
    taken_.reset();
    lane_.new_petition = true;
    lane_.alert(fmt::format("the copy of shard {} joins again: {}", shard_, why));
}

void Replica::on(const from_node::Executed& executed) {
    executed_ = executed.index;
    while (!awaited_.empty() && awaited_.front().through <= executed_) awaited_.pop_front();
}

void Replica::on(const from_node::Faulted& faulted) {
    TANDEM_RARE("handler faulted");
    state_ = State::faulted;
    fault_ = event::Park{faulted.step, std::string(faulted.reason)};
    if (faulted.in_saving) retries_[faulted.step] = most_retries;  // That it ran before shows nothing.
}

void Replica::install(const ShardSnapshot& snapshot) {
    installing_ = snapshot.position;
    save(snapshot);
    if (snapshot.position.index < log_.base().index) {
        TANDEM_RARE("joiner catches up from its journal");
        state_ = State::reading;
        return reload();
    }
    load(snapshot.position, snapshot.state);
    feed();
    log_.forget_committed();
}

void Replica::save(const ShardSnapshot& snapshot) {
    lane_.copy_pace.on_save_began(snapshot.state->view().size(), lane_.now);
    lane_.store.save_snapshot(shard_, snapshot.position, snapshot.state);
}

void Replica::on_snapshot_saved(Position position) {
    if (installing_ == position) {
        installing_.reset();
        lane_.new_petition = true;
    }
    if (position.index > log_.committed()) return;  // Saved for an earlier copy of the shard on this box.
    std::erase_if(verdicts_, [&](const event::Park& park) { return park.step.index <= position.index; });
    std::erase_if(retries_, [&](const auto& tried) { return tried.first.index <= position.index; });
}

void Replica::request_snapshot(bool to_save) {
    if (state_ != State::live) return;
    snapshot_to_save_ |= to_save;
    if (std::exchange(snapshot_requested_, true)) return;
    lane_.order(node_, to_node::TakeSnapshot{shard_, lane_.lend(node_, lane_.ports.shelf().take_bin())});
}

void Replica::on(const from_node::Snapshot& snapshot) {
    const auto lent = lane_.lent_bins.find(snapshot.state.bin);
    if (lent == lane_.lent_bins.end()) return;
    lent->second.bin->open(snapshot.state.size);
    taken_ = ShardSnapshot{snapshot.position, lent->second.bin};
}

ShardSnapshot Replica::take_snapshot() {
    TANDEM_CHECK(taken_.has_value());
    ShardSnapshot snapshot = std::exchange(taken_, std::nullopt).value_or(ShardSnapshot{});
    snapshot_requested_ = false;
    if (std::exchange(snapshot_to_save_, false)) save(snapshot);
    return snapshot;
}

}  // namespace tandem
