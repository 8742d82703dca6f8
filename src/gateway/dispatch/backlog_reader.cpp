#include "gateway/dispatch/backlog_reader.hpp"

#include <algorithm>
#include <queue>

#include "cluster/map/branching.hpp"
#include "gateway/dispatch/fan_out.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Each question is an entry in a shard's log, so a quiet stream asks less often, and so does one of very many shards.
constexpr Duration quiet_poll_interval = 100ms;
constexpr Duration poll_interval_for_each_shard = 200us;
constexpr Duration reminder_interval = 2s;

std::uint32_t page_bytes_for(std::size_t shards) {
    constexpr std::size_t of_all_shards = 16U << 20U;
    return static_cast<std::uint32_t>(std::clamp<std::size_t>(of_all_shards / shards, 4U << 10U, 256U << 10U));
}

// Zero if there has been none. It is a whole millisecond, as an id can hold it.
Stamp last_before_restore(Stamp latest) {
    constexpr Stamp latest_time = stamps_per_restore - stamps_per_restore % 1000;
    return latest < stamps_per_restore ? 0 : (latest / stamps_per_restore - 1) * stamps_per_restore + latest_time;
}

}  // namespace

std::optional<answer::FollowedOnBranch> followed_in(const answer::Any& answer) {
    if (const auto* const full = std::get_if<answer::FollowedOnBranch>(&answer)) return *full;
    if (const auto* const noted = std::get_if<answer::FollowedWithNotes>(&answer)) return {{*noted}};
    if (const auto* const followed = std::get_if<answer::Followed>(&answer)) return {{{*followed}}};
    return std::nullopt;
}

BacklogReader::BacklogReader(Calls& calls, BacklogSink& sink, std::string consumer, std::string reach,
                             std::optional<Bookmark> after, std::optional<Range> part)
    : calls_(calls),
      sink_(&sink),
      consumer_(std::move(consumer)),
      reach_(std::move(reach)),
      after_(after),
      part_(part),
      stream_(calls.unique_number()),
      delivered_(after.value_or(Bookmark{}).position) {}

void BacklogReader::advance() {
    if (is_stopped()) return;
    reopen_after_recovery_of_0_6();
    if (sources_.size() != calls_.shard_count()) start_afresh();
    if (!is_open_ && std::ranges::all_of(sources_, [](const Source& each) { return each.through.has_value(); })) open();
    if (is_open_) deliver();
    ask(/*all=*/false);
}

void BacklogReader::tick() {
    advance();
    const Instant now = calls_.now();
    const Duration interval = poll_interval_for_each_shard * static_cast<Duration::rep>(sources_.size());
    const bool is_quiet = now - last_record_ > quiet_poll_interval;
    if (now - last_poll_ < (is_quiet ? std::max(interval, quiet_poll_interval) : interval)) return;
    last_poll_ = now;
    ask(/*all=*/true);
    if (now >= remind_at_) remind_of_resumption();
}

// A shard lets a record in for a stream that resumes past its full backlog (runtime/consume/prompts.hpp). But the
// backlog may become full only later, as in a split.
void BacklogReader::remind_of_resumption() {
    remind_at_ = calls_.now() + reminder_interval;
    if (!is_open_ || is_stopped()) return;
    const request::ReadBacklog read{consumer_, reach_, delivered_, {}, latest_, /*page_bytes=*/1};
    for (ShardId shard = 0; shard < sources_.size(); ++shard) {
        if (!sources_[shard].is_left_out) calls_.tell(shard, request::FollowPart{read, part_.value_or(all_points)});
    }
}

// One that reached only some shards hides the others' records too. Unless those drop them, they may stay full for good.
// What the shards have told a stream of the whole may be only a part's doing, so they are asked as for a part.
void BacklogReader::pass_on_acknowledgement() {
    if (std::exchange(least_acknowledged_, acknowledged_) >= acknowledged_) return;
    const Range part = part_.value_or(all_points);
    const auto furthest = std::make_shared<StreamPosition>();
    const auto note = [furthest](ShardId /*shard*/, const answer::Any& answer) {
        if (const auto found = followed_in(answer)) *furthest = std::max(*furthest, found->noted.followed.from);
    };
    const auto pass_on = [&calls = calls_, consumer = consumer_, reach = reach_, part,
                          furthest](const auto& /*silent*/) {
        const request::Acknowledge whole{consumer, reach, *furthest};
        gateway::tell_shards(
            calls, gateway::owners_of(calls, part),
            part.width() == all_points.width() ? request::Any(whole) : request::AcknowledgePart{whole, part});
    };
    const request::ReadBacklog read{.consumer = consumer_, .reach = reach_, .page_bytes = 1};
    gateway::ask_shards(calls_, gateway::owners_of(calls_, part), request::FollowPart{read, part}, note, pass_on);
}

// From its position, which is as good for the halves of a shard as it was for the whole.
void BacklogReader::start_afresh() {
    sources_ = std::vector<Source>(calls_.shard_count());
    births_.resize(sources_.size());
    asked_ = 0;
    ++round_;
    leave_out_other_shards();
}

bool BacklogReader::has_records_for_it(ShardId shard) const {
    return !part_ || part_->overlaps(calls_.layout().range_of(shard));
}

// Until the stream is open it needs shard 0, whose word names the consumer in every id.
void BacklogReader::leave_out_other_shards() {
    for (ShardId shard = is_open_ ? 0 : 1; shard < sources_.size(); ++shard) {
        if (has_records_for_it(shard)) continue;
        sources_[shard].through = StreamPosition::last_at(~Stamp{0});
        sources_[shard].is_left_out = true;
    }
}

void BacklogReader::open() {
    is_open_ = true;
    leave_out_other_shards();
    const ConsumerHistory here{latest_ / stamps_per_restore,
                               issuer_,
                               restored_birth_,
                               restored_from_,
                               least_latest_,
                               restored_recoveries_,
                               accepted_losses_in(*calls_.map()),
                               shared_past_.value_or(SharedPast{}),
                               ancestry_};
    provenance_ = ancestry_.provenance();
    const Standing standing = after_ ? standing_of(*after_, here) : Standing{};
    if (after_ && after_->perhaps_seen != 0) perhaps_seen_ = StreamPosition::last_at(after_->perhaps_seen);
    if (after_ && !standing.is_position_good) {
        if (standing.has_seen_other_history) perhaps_seen_ = std::max(perhaps_seen_, after_->position);
        // An id of an earlier consumer of this name stands for this one's start.
        delivered_ = standing.has_seen_other_history
                         ? std::max(acknowledged_, standing.last_good.value_or(acknowledged_))
                         : StreamPosition{};
        start_afresh();
    }
    if (!after_) {
        // It relies on its acknowledgements, which a restore or a recovery may have undone.
        delivered_ = acknowledged_;
        // The map does not say which of its cold starts was the one from copied folders.
        const bool began_on_copies = calls_.map()->since_10().start_on_copies != 0;
        const Stamp seen = std::max(last_before_restore(latest_),
                                    began_on_copies ? ancestry_.last_before_present() : ancestry_.last_before_loss());
        if (seen != 0) perhaps_seen_ = StreamPosition::last_at(seen);
    }
    if (delivered_ > acknowledged_) remind_at_ = calls_.now() + reminder_interval;
    sink_->on_open(bookmark_at(delivered_), standing.has_seen_other_history);
    if (!after_ || is_stopped()) return;
    const bool has_own_place = standing.is_position_good || !standing.has_seen_other_history;
    if (has_own_place ? delivered_ >= std::max(acknowledged_, furthest_part_) : !is_acknowledged_beyond(*after_))
        return;
    delivered_ = std::max(delivered_, acknowledged_);
    sink_->on_gap(bookmark_at(delivered_));
}

// For an id of another history. Its reader has had none of the records that a restored cluster has made itself.
bool BacklogReader::is_acknowledged_beyond(const Bookmark& foreign) const {
    const Stamp first_own = latest_ - latest_ % stamps_per_restore;
    const bool is_of_other_cluster = foreign.issuer && issuer_ && foreign.issuer->birth != issuer_->birth;
    return acknowledged_ > foreign.position ||
           (is_of_other_cluster && first_own != 0 && acknowledged_.stamp >= first_own);
}

// Under protocol 10 only the map tells of one.
void BacklogReader::reopen_after_recovery_of_0_6() {
    if (!issuer_ || branch_ != BranchId{} || std::exchange(map_, calls_.map()) == calls_.map()) return;
    if (issuer_of(*map_, 0).recoveries != issuer_->recoveries) reopen();
}

// The reader is then told just what it would be if it connected again.
void BacklogReader::reopen() {
    if (std::exchange(is_open_, false)) after_ = bookmark_at(delivered_);
    // The shards go on keeping records for the stream, unless a recovery may set it back.
    const Map& map = *calls_.map();
    if (map.since_11().branches.empty() || present_branch(map).follows_loss) stream_ = calls_.unique_number();
    issuer_.reset();
    branch_.reset();
    ancestry_ = {};
    shared_past_.reset();
    births_.clear();
    acknowledged_ = furthest_part_ = {};
    least_acknowledged_.reset();
    latest_ = 0;
    least_latest_ = ~Stamp{0};
    start_afresh();
}

bool BacklogReader::in_touch() const {
    for (ShardId shard = 0; shard < sources_.size(); ++shard) {
        if (!sources_[shard].is_left_out && !calls_.in_touch(shard)) return false;
    }
    return is_open_;
}

void BacklogReader::deliver() {
    // A shard that has not answered yet is the least.
    const std::optional<StreamPosition> horizon = std::ranges::min_element(sources_, {}, &Source::through)->through;
    if (!horizon) return;

    using Next = std::pair<StreamPosition, Buffer*>;
    std::priority_queue<Next, std::vector<Next>, std::greater<>> queue;
    const auto enqueue = [&](Buffer& records) {
        if (records.empty()) return;
        const StreamPosition position = wire::Reader(records.view()).get<KeptRecord>().position();
        if (position <= *horizon) queue.emplace(position, &records);
    };
    for (Source& source : sources_) enqueue(source.records);
    while (!queue.empty() && !is_stopped()) {
        const auto [position, records] = queue.top();
        queue.pop();
        wire::Reader in(records->view());
        auto record = in.get<KeptRecord>();
        record.is_perhaps_repeated |= position <= perhaps_seen_;
        // An acknowledgement may have reached only the other shards when the stream opened.
        if (position > acknowledged_) {
            if (!sink_->take(record, bookmark_at(position))) return;
            delivered_ = position;
            remind_at_ = Instant::max();
        }
        records->consume(records->size() - in.rest().size());
        enqueue(*records);
    }
}

// A call's tag is its shard, and above that its round.
void BacklogReader::ask(bool all) {
    if (is_stopped()) return;
    const std::uint32_t page_bytes = page_bytes_for(sources_.size());
    for (ShardId shard = 0; shard < sources_.size(); ++shard) {
        Source& source = sources_[shard];
        if (source.is_asked || source.is_left_out || !(all || source.more) || source.records.size() > page_bytes)
            continue;
        source.is_asked = true;
        ++asked_;
        const StreamPosition after = std::max(delivered_, source.through.value_or(delivered_));
        // Until it is open, its position may be one of another history.
        const request::ReadBacklog read{consumer_,
                                        reach_,
                                        after,
                                        is_open_ ? delivered_ : StreamPosition{},
                                        is_open_ || source.through ? latest_ : 0,
                                        page_bytes};
        calls_.call(shard,
                    part_ ? request::Any(request::FollowPart{read, *part_}) : request::FollowBacklog{read, stream_},
                    shared_from_this(), round_ << 32U | shard);
    }
}

// Null if the call was made before a split, or the reader has stopped.
BacklogReader::Source* BacklogReader::answered_source(std::uint64_t tag) {
    if (is_stopped() || tag >> 32U != round_ || sources_.size() != calls_.shard_count()) return nullptr;
    Source& source = sources_[static_cast<ShardId>(tag)];
    source.is_asked = false;
    --asked_;
    return &source;
}

std::optional<BacklogSink::End> BacklogReader::check(ShardId shard, const answer::Followed& followed,
                                                     StreamPosition furthest) {
    const bool is_first_answer = !births_[shard];
    if (std::exchange(births_[shard], followed.birth).value_or(followed.birth) != followed.birth)
        return BacklogSink::End::no_consumer;
    // The stream opens past all that was acknowledged, so the first answer of a shard's child is judged as any other.
    const StreamPosition had = std::max(delivered_, sources_[shard].through.value_or(delivered_));
    if (is_open_ && followed.from > had) return BacklogSink::End::left_behind;
    // Shards keep records for a stream of the whole, but not for that of a part.
    if (is_open_ && part_ && furthest > std::max(had, furthest_part_)) return BacklogSink::End::left_behind;
    if (is_open_) {
        pass_on_acknowledgement();
    } else {
        // A later rise may be a part's acknowledgement, which must not hide the other shards' records.
        StreamPosition& passed = is_first_answer || part_ ? acknowledged_ : furthest_part_;
        passed = std::max(passed, followed.from);
        least_acknowledged_ = std::min(least_acknowledged_.value_or(followed.from), followed.from);
        furthest_part_ = std::max(furthest_part_, furthest);
    }
    if (shard == 0 && !issuer_) {
        map_ = calls_.map();
        issuer_ = issuer_of(*map_, followed.birth);
        restored_birth_ = followed.restored_birth;
    }
    return std::nullopt;
}

void BacklogReader::on_answer(std::uint64_t tag, const answer::Any& answer) {
    Source* const source = answered_source(tag);
    if (source == nullptr) return;
    const std::optional<answer::FollowedOnBranch> found = followed_in(answer);
    if (!found) return std::exchange(sink_, nullptr)->on_end(BacklogSink::End::no_consumer);
    // An id must name the branch of every promise that it rests on. The next tick asks again.
    if (std::exchange(branch_, found->branch).value_or(found->branch) != found->branch) return reopen();
    const answer::FollowedWithNotes& noted = found->noted;
    if (noted.restored_recoveries) restored_recoveries_ = noted.restored_recoveries;
    if (const auto end = check(static_cast<ShardId>(tag), noted.followed, noted.furthest))
        return std::exchange(sink_, nullptr)->on_end(*end);
    const answer::Backlog* const page = &noted.followed.page;
    source->records.append(page->records);
    const StreamPosition through = page->stop.value_or(StreamPosition::last_at(page->latest));
    source->through = std::max(through, source->through.value_or(through));
    source->more = page->stop.has_value();
    latest_ = std::max(latest_, page->latest);
    // No other shard has been told of the stamps that this stream has passed.
    if (has_records_for_it(static_cast<ShardId>(tag))) {
        least_latest_ = std::min(least_latest_, page->latest);
        restored_from_ = std::min(restored_from_, page->restored_from);
        (shared_past_ ? *shared_past_ : shared_past_.emplace(noted.shared_past)).narrow_to(noted.shared_past);
        if (!found->branches.empty()) ancestry_.add(found->branches);
    }
    if (!page->records.empty()) last_record_ = calls_.now();
    if (asked_ == 0) advance();
}

// The next tick asks again.
void BacklogReader::on_failure(std::uint64_t tag, Failure /*failure*/) {
    answered_source(tag);
}

}  // namespace tandem
