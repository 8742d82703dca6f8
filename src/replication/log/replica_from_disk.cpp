// How a copy gets its log and its node's state from its own disk: after a restart, and whenever it is loaded again.
#include <algorithm>

#include "base/rare.hpp"
#include "replication/log/replica.hpp"

namespace tandem {

void Replica::open(Holdings holdings) {
    opening_ticket_ = 0;
    reach_on_disk_ = std::max(reach_on_disk_, furthest_position({&holdings, 1}));
    if (state_ != State::opening) return;
    stored_ = std::make_unique<Stored>(Stored{.holdings = std::move(holdings)});
    auto& [held, chain, next] = *stored_;
    chain = longest_chain({&held, 1});
    next = begin_log(chain, held.committed);
    std::size_t log_bytes = 0;
    for (const ByteView bytes : std::span(chain.entries).subspan(next)) log_bytes += bytes.size();
    lane_.has_loading = true;
    if (log_bytes <= lane_.tuning.load_bytes) open_piece();
}

// The log in memory begins about where it did in the earlier run, or else at the snapshot. Only that much is known to
// be committed. The entries after it wait for a primary to say which of them stand.
std::size_t Replica::begin_log(const Chain& chain, Position committed) {
    std::size_t left_on_disk = chain.length_through(committed);
    for (std::size_t place = 0; place < chain.entries.size() && left_on_disk != 0; ++place) {
        const auto entry = wire::Reader(chain.entries[place]).get<Entry>();
        if (inherit_in(entry) || split_in(entry)) {
            // The two shards of a split need each other's logs, so these stay in memory, and neither waits for a turn.
            left_on_disk = 0;
            parks_.forget_log();
        } else if (place < left_on_disk) {
            advance_clock_to(entry.time);
            parks_.read(entry);
        }
    }
    log_.start_after(left_on_disk == 0 ? chain.start : committed);
    parks_.commit_through(log_.committed(), [](const Parks::Pending& /*for_the_load*/) {});
    return left_on_disk;
}

bool Replica::open_piece() {
    if (state_ != State::opening || !stored_) return false;
    auto& [holdings, chain, next] = *stored_;
    for (std::size_t bytes = 0; next < chain.entries.size() && bytes < lane_.tuning.load_bytes; ++next) {
        remember(wire::Reader(chain.entries[next]).get<Entry>(), chain.entries[next], 0);
        bytes += chain.entries[next].size();
    }
    if (next == chain.entries.size()) finish_opening();
    return true;
}

void Replica::finish_opening() {
    std::unique_ptr<Stored> stored = std::move(stored_);
    log_.note_synced(0);
    saved_.inherit(stored->holdings.snapshot_position, stored->holdings.snapshot.size());
    lane_.has_election = true;
    bytes_to_read_ = stored->holdings.entries.size();
    if (!executes_) return only_log();
    ++lane_.counts.loads[work::LoadCause::started];
    stored->chain.entries.resize(log_.base().index - stored->chain.start.index);
    stored->chain.end = log_.base();
    stored->next = 0;
    // After a blackout clients wait for the shard's first primary, which is usually its home.
    const ShardPlan& plan = lane_.plan_of(shard_);
    const bool is_awaited = plan.complete_count() == 0 && plan.home == lane_.self.box;
    if (stored->chain.entries.empty() || is_awaited || lane_.unreplayed_bytes < lane_.tuning.unreplayed_bytes) {
        load(std::move(stored));
        lane_.unreplayed_bytes += unreplayed_bytes();
        feed();
    } else {
        state_ = State::reading;
    }
}

std::size_t Replica::unreplayed_bytes() const {
    if (state_ == State::reading) return awaits_turn_to_read() || mend_ ? 0 : bytes_to_read_;
    return stored_ && state_ != State::opening ? stored_->holdings.entries.size() : 0;
}

void Replica::reload(work::LoadCause cause) {
    if (!has_state()) return;
    ++lane_.counts.loads[cause];
    begin_reading();
}

void Replica::begin_reading() {
    state_ = State::reading;
    forget_node();
    read_ticket_ = ++lane_.last_ticket;
    lane_.store.read(shard_, read_ticket_);
}

void Replica::on_read(std::uint64_t ticket, Holdings holdings) {
    if (opens_with(ticket)) return open(std::move(holdings));
    if (state_ != State::reading || ticket != read_ticket_) return;
    auto stored = std::make_unique<Stored>(Stored{.holdings = std::move(holdings)});
    Holdings& held = stored->holdings;
    const bool snapshot_reaches_log = held.snapshot_position.index >= log_.base().index;
    auto chain = chain_to({&held, 1}, snapshot_reaches_log ? held.snapshot_position : log_.base());
    if (!chain || chain->end.index > log_.committed()) return mark_damaged("its snapshot or journal is damaged");
    stored->chain = std::move(*chain);
    load(std::move(stored));
    feed();
    trim();
}

void Replica::load(std::unique_ptr<Stored> stored) {
    const Chain& chain = stored->chain;
    const BinPtr snapshot = std::move(stored->holdings.bin);
    load(chain.start, chain.snapshot.empty() ? nullptr : snapshot, chain.entries);
    due_ = chain.end.index;
    if (fed_ < due_) stored_ = std::move(stored);
}

void Replica::load(Position position, const BinPtr& snapshot, std::span<const ByteView> stored,
                   std::optional<LogIndex> mends_after) {
    transcripts_ = Transcripts(position.index);
    const auto read = [&](const Entry& entry, ByteView /*bytes*/) {
        transcripts_.read(entry);
        // If its snapshot is damaged, the disk may offer a log from before a split.
        if (entry.position.index > position.index) lineage_.read(entry);
    };
    for (const ByteView entry : stored) for_each_entry(entry, read);
    for (LogIndex after = log_.base().index; after < log_.last(); after = after + 1)
        for_each_entry(log_.entry(after + 1), read);
    transcripts_.commit_through(log_.committed());
    if (lineage_.birth() && position < last_saved()) saved_.want({log_.committed(), /*is_whole=*/true});

    state_ = State::live;
    saved_.set_trusted(true);
    load_generation_ = ++lane_.last_generation;
    due_ = fed_ = executed_ = position.index;
    if (!mends_after) loaded_at_ = position.index;
    is_replaying_ = true;
    logged_since_piece_ = 0;
    awaited_.clear();
    Shelved shelved;
    if (snapshot && !snapshot->view().empty()) {
        shelved = snapshot->contents();
        lane_.lend(node_, snapshot);
    }
    lane_.order(node_, to_node::Load{shard_, load_generation_, position, shelved, parks_.verdicts(), mends_after});
}

bool Replica::awaits_piece() const {
    return fed_ < due_ && state_ == State::live && !is_node_busy() && supplied() >= log_.base().index;
}

// A piece makes up for what was logged since the last, so that a replay always gains.
std::size_t Replica::replay_piece() {
    TANDEM_RARE("a replay goes in pieces");
    last_piece_at_ = lane_.now;
    const std::size_t logged = std::exchange(logged_since_piece_, 0);
    return std::max(give_due(lane_.tuning.load_bytes + logged), logged) - logged;
}

}  // namespace tandem
