#include "replication/log/replica.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/planted.hpp"
#include "base/rare.hpp"

namespace tandem {
namespace {

constexpr std::chrono::milliseconds longest_run{25};

}  // namespace

Replica::Replica(LaneContext& lane, ShardId shard, NodeId node, bool may_have_files)
    : lane_(lane), shard_(shard), node_(node) {
    if (may_have_files) {
        lane_.store.read(shard_, opening_ticket_ = ++lane_.last_ticket);
    } else {
        executes_ ? load({}, {}) : only_log();
    }
}

std::optional<Position> Replica::reach() const {
    if (opening_ticket_ != 0 || state_ == State::opening) return std::nullopt;
    return std::max(reach_on_disk_, log_.last_position());
}

peer::Readiness Replica::readiness() const {
    if (state_ == State::opening) return peer::Readiness::opening;
    if (!executes_) return peer::Readiness::logging;
    // A copy that replays from its disk is not `behind`, which would make its primary hold inputs back until it is
    // done.
    if (state_ != State::live || saved_.is_installing() || woken_at_) return peer::Readiness::unready;
    if (awaits_half() && log_.committed() >= lineage_.birth()->at) return peer::Readiness::unready;
    if (!lags()) return peer::Readiness::ready;
    if (is_replaying_) return peer::Readiness::unready;
    const bool is_behind = debt_.is_too_large(lag(), lane_.now) || supplied() < log_.base().index;
    return is_behind ? peer::Readiness::behind : peer::Readiness::ready;
}

void Replica::wake() {
    if (std::exchange(executes_, true) || state_ != State::logging) return;
    TANDEM_RARE("a spare wakes");
    ++lane_.counts.loads[work::LoadCause::woken];
    // Not past an entry that is held back: only a backup that has caught up is let run one on which its primary failed.
    woken_at_ = std::min(log_.committed(), replayable_);
    // Many wake at once, so each waits for its turn to read.
    state_ = State::reading;
    read_ticket_ = 0;
    lane_.has_loading = true;
}

void Replica::rest() {
    if (state_ == State::empty) executes_ = false;
    if (state_ != State::live || difference_ || saved_.wanted()) return;
    TANDEM_RARE("a member ceases to execute");
    executes_ = false;
    if (orders_.give_up()) saved_.want({log_.committed()});
    forget_node();
    lane_.order(node_, to_node::Drop{shard_});
    only_log();
}

void Replica::only_log() {
    state_ = State::logging;
    transcripts_ = Transcripts();
    saved_.set_trusted(true);
    woken_at_.reset();
    is_replaying_ = false;
}

void Replica::append(const Entry& entry, ByteView bytes) {
    const WriteNumber write = lane_.store.append(shard_, entry.position, bytes);
    if (std::exchange(last_write_, write) != write) lane_.unsynced.push_back({write, shard_, lane_.now});
    saved_.note_stored(entry.position);
    lane_.figures.journal_bytes += bytes.size();
    logged_since_piece_ += bytes.size();
    if (state_ == State::logging) bytes_to_read_ += bytes.size();
    remember(entry, bytes, write);
    if (ahead_) feed();
}

void Replica::remember(const Entry& entry, ByteView bytes, WriteNumber write) {
    log_.append(entry, bytes, write);
    advance_clock_to(entry.time);
    clock_.note_logged(entry.time);
    if (has_state() && executes_) transcripts_.read(entry);
    parks_.read(entry);
    lineage_.read(entry);
}

void Replica::mark_for_replays() const {
    lane_.store.mark_for_replays(shard_, log_.position_at(std::min(log_.committed(), log_.durable())));
}

void Replica::end_for_replays() {
    mark_for_replays();
    const WallTime current_at = std::exchange(current_at_, {});
    lane_.store.end_for_replays(shard_, log_.durable() >= log_.committed() ? current_at : WallTime{});
}

void Replica::skip_to(Position base) {
    TANDEM_RARE("log skips a gap");
    end_for_replays();
    reach_on_disk_ = std::max(reach_on_disk_, log_.last_position());
    log_.start_after(base);
    parks_.forget_log();
    lineage_ = {};
    drop_state();
}

void Replica::adopt(const Chain& chain) {
    skip_to(chain.start);
    wake();
    install({chain.start, lane_.ports.shelf().shelve(chain.snapshot)});
    for (const ByteView bytes : chain.entries) append(wire::Reader(bytes).get<Entry>(), bytes);
}

void Replica::cut_after(LogIndex index) {
    TANDEM_RARE("log cut");
    const LogIndex settled = settled_through();
    log_.cut_after(index);
    transcripts_.cut_after(index);
    parks_.cut_after(index);
    lineage_.cut_after(index);
    const bool is_in_node = state_ == State::live || state_ == State::faulted;
    if (fed_ > index || (is_in_node && transcripts_.has_followed_one_that_was_cut())) {
        TANDEM_RARE("former primary discards its state");
        mend_or_reload(settled, work::LoadCause::log_cut);
    }
}

void Replica::commit_through(LogIndex index) {
    if (is_lead_in_doubt()) lead_proved_at_ = lane_.now;
    log_.commit_through(index);
    transcripts_.commit_through(index);
    settle_transcripts();
    bool must_reload = false;
    parks_.commit_through(index, [&](Parks::Pending& pending) { must_reload |= !give_to_node(pending); });
    if (must_reload) reload(work::LoadCause::handler_failed);
    catch_up();
}

void Replica::settle_transcripts() {
    if (state_ != State::live && state_ != State::faulted) return;
    if (transcripts_.settle()) return save_committed_increment();
    TANDEM_RARE("a copy has made other records than the log has");
    mend_or_reload(settled_through(), work::LoadCause::transcript);
}

LogIndex Replica::settled_through() const {
    LogIndex settled = std::min(log_.committed(), transcripts_.settled_through());
    for (const Parks::Pending& pending : parks_.uncommitted()) {
        if (pending.given_to == load_generation_ && pending.logged_at > log_.committed())
            settled = std::min(settled, pending.park.step.index - 1);
    }
    return settled;
}

bool Replica::give_to_node(Parks::Pending& pending) {
    const LogIndex index = pending.park.step.index;
    if (mend_) return false;                                     // What the node keeps may have run that step.
    if (state_ != State::live) return state_ != State::faulted;  // The next Load will have it.
    if (pending.given_to == load_generation_ || index <= loaded_at_) return true;
    if (index <= fed_) return false;
    TANDEM_RARE("a copy parks a process without a reload");
    pending.given_to = load_generation_;
    lane_.order(node_, to_node::Park{shard_, pending.park});
    return true;
}

void Replica::catch_up_at_once() {
    replay_at_ = {};
    catch_up();
}

bool Replica::gives_way() {
    if (is_replaying_ || woken_at_ || fed_ < log_.base().index || fed_ >= log_.committed()) return false;
    if (!debt_.borrows(lane_.primaries_lack_cores, log_.bytes_between(fed_, log_.committed()), lane_.now)) return false;
    TANDEM_RARE("a backup gives way to its box's primaries");
    return true;
}

// A backup's node replays in runs, because most of what a single entry costs it is cache misses. A take-over waits
// for one run, so they come more often where handlers take long.
void Replica::catch_up() {
    if (state_ == State::live) {
        if (!ahead_ && !orders_.awaits_checkpoint() && (lane_.now < replay_at_ || gives_way())) return;
        replay_at_ = lane_.now + replay_interval_;
        feed();
    }
    trim();
}

// Beyond the bounds, a late member gets a snapshot, and a late node is loaded from the disk.
void Replica::trim(LogIndex unwanted_through) {
    if (state_ == State::reading && !awaits_turn_to_read()) return;
    const Tuning& tuning = lane_.tuning;
    std::size_t most = kept_after_ == LogIndex{} ? tuning.kept_bytes : tuning.most_kept_bytes();
    // A primary that dropped what one window could carry would outrun a member that is only far away.
    if (ahead_ && kept_after_ != LogIndex{}) most = std::max(most, tuning.window_bytes);
    // A member that returns is served by the primary, which a spare will hardly be (journal/fresh-memory.md).
    if (state_ == State::logging && lane_.map && shard_ < lane_.map->shards.size() &&
        !lane_.plan_of(shard_).former.empty())
        most = tuning.kept_bytes / 16;
    const LogIndex for_members = std::max({kept_after_, log_.first_within(most), unwanted_through});
    const LogIndex bound = log_.first_within(tuning.kept_bytes + tuning.tail_that_stops);
    LogIndex for_node = state_ == State::live && bound <= due_ ? supplied() : bound;
    if (state_ == State::logging || awaits_turn_to_read()) for_node = log_.last();
    const LogIndex through = std::min({for_members, for_node, log_.committed(), log_.durable()});
    if (through <= log_.base().index) return;
    trimmed_bytes_ += log_.bytes_between(log_.base().index, through);
    log_.forget_through(through);
    if (trimmed_bytes_ < tuning.load_bytes / 2) return;
    trimmed_bytes_ = 0;
    lane_.store.note_committed(shard_, log_.base());
}

void Replica::execute_ahead(bool ahead) {
    ahead_ = ahead;
    lead_proved_by_ = {};
    brief_doubt_ = {};
    if (ahead && awaits_turn_to_read()) begin_reading();
    if (ahead) give_up_mend();
    // A new primary is about to commit these. If they are cut after all, so is what it ran, and it is loaded again.
    if (ahead) std::ranges::for_each(parks_.uncommitted(), [&](Parks::Pending& pending) { give_to_node(pending); });
    feed();
    catch_up();
}

bool Replica::run_draft(const Entry& entry) {
    if (state_ != State::live || fed_ != log_.last() || lag() > lane_.tuning.wait_for_node || is_lead_in_doubt())
        return false;
    lane_.scratch.clear();
    wire::put(lane_.scratch, entry);
    lane_.order(node_, to_node::Execute{lane_.scratch.view()});
    fed_ = entry.position.index;
    debt_.on_fed(fed_, lane_.scratch.size());
    transcripts_.on_fed_without_transcript(fed_);  // Another primary may be the one to log it.
    return true;
}

LogIndex Replica::runnable() const {
    if (!ahead_) return std::min(log_.committed(), replayable_);
    return is_lead_in_doubt() ? log_.committed() : log_.last();
}

void Replica::feed() {
    if (state_ != State::live) return;
    const bool is_stopped = !ahead_ && lag() > lane_.tuning.lag_that_stops;
    if (supplied() < log_.base().index && !(is_stopped && is_node_busy())) {
        TANDEM_RARE("a late node is loaded again");
        return reload(work::LoadCause::late_node);
    }
    if (is_stopped) return;
    due_ = std::max(due_, runnable());
    if (awaits_half()) due_ = std::min(due_, lineage_.birth()->at - 1);
    // A primary's node gets all at once, since it can be told to lead only at the log's end.
    is_replaying_ =
        is_replaying_ && !ahead_ && (stored_ || log_.bytes_between(fed_, log_.last()) > lane_.tuning.load_bytes);
    if (!is_replaying_) give_due();
    lane_.has_loading |= awaits_piece();
    if (woken_at_ && executed_ >= *woken_at_ && !lags()) woken_at_.reset();
    if (executed_ >= due_ || (!awaited_.empty() && awaited_.back().through == due_)) return;
    if (awaited_.empty() || lane_.now - awaited_.back().since > lane_.tuning.lag_that_slows / 8) {
        awaited_.push_back({due_, lane_.now});
    }
    awaited_.back().through = due_;
}

std::size_t Replica::give_due(std::size_t most_bytes) {
    // A primary is about to commit all that its log has.
    const LogIndex transcribed = ahead_ ? transcripts_.logged_through() : transcripts_.committed_through();
    Buffer scratch;
    std::size_t bytes = 0;
    for (; fed_ < due_ && bytes < most_bytes; fed_ = fed_ + 1) {
        const ByteView entry = stored_ ? stored_->chain.entries[stored_->next++] : log_.entry(fed_ + 1);
        to_node::Execute execute{.entry = entry, .is_replay = is_replaying_};
        if (fed_ < transcribed) {
            execute.transcript = transcripts_.logged(fed_ + 1, scratch);
            transcripts_.on_fed_with_transcript(fed_ + 1);
        } else {
            transcripts_.on_fed_without_transcript(fed_ + 1);
        }
        lane_.order(node_, execute);
        bytes += entry.size();
        debt_.on_fed(fed_ + 1, entry.size());
        if (stored_ && stored_->next == stored_->chain.entries.size()) stored_.reset();
        orders_.on_fed(fed_ + 1, node_);
    }
    return bytes;
}

void Replica::forget_node() {
    ran_before_ = std::max(ran_before_, std::min(executed_, log_.committed()));
    load_generation_ = ++lane_.last_generation;
    due_ = fed_ = executed_ = {};
    stored_.reset();
    mend_.reset();
    patched_for_.reset();
    awaited_.clear();
    fault_.reset();
    difference_.reset();
    transcripts_.forget_node();
    debt_.forget_node();
    orders_.forget_node();
}

void Replica::drop_state() {
    state_ = State::empty;
    transcripts_ = Transcripts();
    forget_node();
    saved_.abandon();
    woken_at_.reset();
    snapshot_needed_from_ = log_.base().index;
    lane_.order(node_, to_node::Drop{shard_});
}

bool Replica::retry_what_ran_before() {
    if (!fault_ || fault_->step.index > std::max(ran_before_, transcripts_.logged_through())) return false;
    if (!parks_.take_retry(fault_->step, lane_.now)) return false;
    lane_.alert(fmt::format("shard {} tries again an event that had run without fault: {}", shard_, fault_->reason));
    reload(work::LoadCause::handler_failed);
    return true;
}

void Replica::on_fault_not_shared(Step step) {
    if (retried_with_transcript_ != step && transcripts_.may_have_run_unguided(step.index)) {
        if (transcripts_.committed_through() < step.index) return;
        retried_with_transcript_ = step;
        return reload(work::LoadCause::handler_failed);
    }
    TANDEM_RARE("fault not reproduced");
    mark_damaged("a handler failed here, and not on the primary");
}

void Replica::give_up_state() {
    drop_state();
    saved_.set_trusted(false);
    snapshot_needed_from_ = log_.committed();
    lane_.has_election = true;
}

void Replica::mark_damaged(std::string_view why) {
    if (!has_state()) return;
    TANDEM_RARE("copy damaged");
    give_up_state();
    lane_.alert(fmt::format("the copy of shard {} is fetched again: {}", shard_, why));
}

void Replica::on(const from_node::Executed& executed) {
    executed_ = executed.index;
    patched_for_.reset();
    transcripts_.on_executed(executed.index, executed.transcripts, lane_.owner_of_node_frames);
    transcripts_.on_went_by_clock(executed.went_by_clock);
    debt_.on_executed(executed.index, executed.took, lane_.now);
    settle_transcripts();
    if (state_ != State::live) return;
    lane_.has_loading |= is_replaying_;
    const Duration took = lag();
    while (!awaited_.empty() && awaited_.front().through <= executed_) awaited_.pop_front();
    if (ahead_ || !awaited_.empty()) return;
    const Duration longest = lane_.tuning.replay_interval;
    replay_interval_ =
        std::clamp(took > longest_run ? replay_interval_ / 2 : replay_interval_ * 9 / 8, longest / 8, longest);
}

void Replica::on(const from_node::Faulted& faulted) {
    TANDEM_RARE("handler faulted");
    state_ = State::faulted;
    fault_ = event::Park{faulted.step, std::string(faulted.reason)};
    difference_ = Difference{faulted.step.index, {}, std::string(faulted.process)};
    if (faulted.in_saving) parks_.forbid_retries(faulted.step);  // That it ran before shows nothing.
}

void Replica::on(const from_node::Differs& differs) {
    // It may only have run ahead of the transcripts. A real difference shows again once it has followed them.
    if (differs.difference && ahead_ && transcripts_.is_in_doubt()) return reload(work::LoadCause::transcript);
    difference_ = differs.difference;
    saved_.set_trusted(!difference_);
    if (!difference_) agreed_at_ = differs.index;
    if (differs.detail.empty()) return;
    TANDEM_RARE("a copy differs");
    ++lane_.figures.divergences;
    lane_.alert(fmt::format("in the copy of shard {}, {}", shard_, differs.detail));
}

void Replica::install(const ShardSnapshot& snapshot) {
    // Only committed state is handed out, so whatever here does not lead to it is of no use.
    const LogIndex index = snapshot.position.index;
    if (index > log_.committed() && !log_.contains(snapshot.position)) skip_to(snapshot.position);
    if (index > log_.committed()) commit_through(index);
    if (TANDEM_PLANTED("snapshot-clears-the-log")) log_.start_after(snapshot.position);
    saved_.install(snapshot);
    if (!executes_) return only_log();
    ++lane_.counts.loads[work::LoadCause::fetched];
    if (snapshot.position.index < log_.base().index || !snapshot.is_whole()) {
        TANDEM_RARE("joiner catches up from its journal");
        state_ = State::reading;
        return begin_reading();
    }
    load(snapshot.position, snapshot.state);
    feed();
    trim();
}

void Replica::on_snapshot_saved(Position position) {
    saved_.on_saved(position);
    if (position.index > log_.committed()) return;  // Saved for an earlier copy of the shard on this box.
    parks_.on_snapshot_saved(position.index);
    lineage_.on_saved(position.index);
}

// After a fork the log is shorter than `through`, but has a higher term.
bool Replica::leave_behind(Position through) {
    if (state_ != State::live && state_ != State::logging) return false;
    if (saved_.base() >= through) {
        const LogIndex unwanted = std::min(through.index, saved_.base().index);
        trim(unwanted);
        return log_.base().index >= unwanted;
    }
    const LogIndex committed = log_.committed();
    if (log_.position_at(committed) < through) return false;
    if (state_ == State::logging) {
        saved_.want({std::min(through.index, committed), true});
    } else if (executed_ >= std::min(through.index, committed) && !orders_.is_under_way()) {
        orders_.want_base();
        order_snapshot();
    }
    return false;
}

void Replica::request_snapshot(bool to_save, Position extends) {
    // One that was taken early in a replay would free little of the journal, and use up the disk's turn all the same.
    const bool is_loading = state_ == State::opening || state_ == State::reading || fed_ < supplied();
    if (to_save && (state_ == State::logging || is_loading)) return saved_.want({log_.committed()});
    if (state_ != State::live) return;
    to_save ? orders_.want_saved() : orders_.want_copy(extends);
    order_snapshot();
}

bool Replica::request_checkpoint(LogIndex at, Position extends) {
    if (state_ != State::live || difference_ || fed_ > at || !lane_.has_room_for_snapshot_of(shard_)) return false;
    orders_.want_checkpoint(at, extends);
    orders_.on_fed(fed_, node_);
    return true;
}

void Replica::save_agreed(const ShardSnapshot& snapshot) {
    saved_.save(snapshot);
    bytes_to_read_ = 0;
}

void Replica::take_wanted_snapshot() {
    if (std::exchange(awaits_room_, false)) order_snapshot();
    const std::optional<SavedSnapshot::Wanted>& wanted = saved_.wanted();
    if (!wanted || state_ != State::live || fed_ < supplied() || executed_ < wanted->from || orders_.is_under_way())
        return;
    wanted->is_whole ? orders_.want_base() : orders_.want_saved();
    order_snapshot();
}

void Replica::order_snapshot() {
    if (!orders_.is_wanted()) return;
    feed();
    if (state_ != State::live || orders_.is_under_way()) return;
    const bool has_room = lane_.has_room_for_snapshot_of(shard_);
    const bool is_awaited = orders_.is_copy_wanted() && lane_.awaits_copies_of(shard_);
    awaits_room_ = !(is_awaited ? lane_.snapshot_line.take_turn(shard_, has_room, lane_.now) : has_room);
    if (awaits_room_) return TANDEM_RARE("a snapshot waits for room");
    // An earlier state is of no use to a joiner.
    if (orders_.is_copy_wanted() && supplied() >= log_.base().index) give_due();
    orders_.order(node_);
}

void Replica::on(const from_node::Snapshot& snapshot) {
    orders_.on(snapshot);
    save_committed_increment();
}

void Replica::save_committed_increment() {
    if (!is_taken_committed() || !orders_.is_taken_own_increment()) return;
    orders_.save_own_increment();
    order_snapshot();
}

ShardSnapshot Replica::take_snapshot() {
    ShardSnapshot snapshot = orders_.hand_over();
    order_snapshot();
    return snapshot;
}

}  // namespace tandem
