#include "gateway/dispatch/feeds.hpp"

#include <algorithm>
#include <set>

#include "base/protocol_11.hpp"
#include "base/rare.hpp"

namespace tandem {
namespace {

constexpr Duration renewal_check_interval = std::chrono::milliseconds(250);
// How many pages may be on their way, for all shards together and for each.
constexpr std::size_t pages_of_all_shards = 512;
constexpr std::size_t fewest_pages = 2;
constexpr std::size_t most_pages = 64;
constexpr std::size_t brief_pages_in_a_page = 64;

Era latest_era(const answer::Subscribed& subscribed) {
    return eras_in(subscribed.eras).empty() ? 0 : subscribed.eras.back().era;
}

// The oldest stands for any that has been forgotten.
Era era_of(RecordNumber number, std::span<const EraStart> starts) {
    if (starts.empty()) return 0;
    const auto later = std::ranges::upper_bound(starts, number, {}, &EraStart::first);
    return later == starts.begin() ? later->era : std::prev(later)->era;
}

}  // namespace

// The tag is the feed's key. A feed is closed only while no Subscribe of its own is pending.
class Feeds::SubscribeCaller : public Caller {
public:
    explicit SubscribeCaller(Feeds& owner) : owner_(owner) {}

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        const auto* subscribed = std::get_if<answer::Subscribed>(&answer);
        if (subscribed == nullptr) return on_failure(tag, Failure::unknown);
        owner_.on_subscribed(owner_.feeds_.at(tag), *subscribed);
    }
    void on_failure(std::uint64_t tag, Failure /*failure*/) override {
        Feed& feed = owner_.feeds_.at(tag);
        owner_.end_turn(feed);
        if (feed.readers.empty()) return owner_.close(feed);
        owner_.unsubscribe(feed);
        owner_.join_line(feed);
    }

private:
    Feeds& owner_;
};

// The tag is the shard.
class Feeds::RenewCaller : public Caller {
public:
    explicit RenewCaller(Feeds& owner) : owner_(owner) {}

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        on_failure(tag, Failure::unknown);
        const auto* renewed = std::get_if<answer::Renewed>(&answer);
        if (renewed != nullptr) owner_.on_renewed(static_cast<ShardId>(tag), *renewed);
    }
    void on_failure(std::uint64_t tag, Failure /*failure*/) override {
        const auto found = owner_.shards_.find(static_cast<ShardId>(tag));
        if (found != owner_.shards_.end()) found->second.renewing = false;
    }

private:
    Feeds& owner_;
};

Feeds::Feeds(Calls& calls)
    : calls_(calls),
      subscribe_caller_(std::make_shared<SubscribeCaller>(*this)),
      renew_caller_(std::make_shared<RenewCaller>(*this)) {}

Feeds::~Feeds() = default;

void Feeds::add(FeedReader& reader, std::string process, std::optional<RecordNumber> after, std::optional<Era> era) {
    reader.process_ = std::move(process);
    reader.position_ = after;
    reader.era_ = era.value_or(0);
    reader.has_plain_ids_ = !era;
    reader.started_ = false;
    open(reader);
}

void Feeds::resume(FeedReader& reader) {
    if (reader.is_paused_) open(reader);
}

void Feeds::remove(FeedReader& reader) {
    reader.started_ = false;
    reader.is_paused_ = false;
    paused_since_.erase(&reader);
    if (!reader.feed_) return;
    Feed& feed = feeds_.at(*reader.feed_);
    reader.feed_.reset();
    std::erase(feed.readers, &reader);
    if (feed.readers.empty() && feed.live) close(feed);
}

bool Feeds::in_touch(const FeedReader& reader) const {
    const ShardId shard = calls_.shard_of(reader.process_);
    const std::optional<BoxId> primary = calls_.primary(shard);
    if (!reader.started_ || !primary || !calls_.in_touch(shard)) return false;
    if (reader.feed_ && awaiting_modules_.contains(*reader.feed_)) return false;
    const auto box = box_answered_.find(*primary);
    const Instant answered = std::max(calls_.last_answer(shard), box == box_answered_.end() ? Instant() : box->second);
    return calls_.now() - answered < longest_quiet;
}

// Even a reader that could share a feed starts with its own, because "now" must come through the shard's gate.
void Feeds::open(FeedReader& reader) {
    const FeedKey key = next_key_++;
    Feed& feed = feeds_[key];
    feed.key = key;
    feed.process = reader.process_;
    feed.position = reader.position_;
    // A reader that takes to eras may still have a plain id stored.
    feed.is_at_plain_id = !reader.started_ && feed.position && (reader.has_plain_ids_ || has_id_offset(*feed.position));
    feed.is_far_behind = std::exchange(reader.is_far_behind_, false);
    feed.era = reader.era_;
    feed.readers.push_back(&reader);
    reader.feed_ = key;
    reader.is_paused_ = false;
    paused_since_.erase(&reader);
    behind_since_[key] = calls_.now();
    list_under_shard(feed);
    feed.position ? join_line(feed, std::exchange(reader.ticket_, std::nullopt)) : subscribe(feed);
}

void Feeds::join_line(const Feed& feed, std::optional<std::uint64_t> ticket) {
    lines_[feed.shard].waiting.emplace(ticket.value_or(next_ticket_++), feed.key);
    changed_lines_.insert(feed.shard);
}

void Feeds::end_turn(Feed& feed) {
    if (const std::optional<Turn> turn = std::exchange(feed.turn, std::nullopt)) {
        lines_[turn->shard].weight -= turn->weight;
        changed_lines_.insert(turn->shard);
    }
}

void Feeds::grant_turns() {
    const std::size_t pages = std::clamp(pages_of_all_shards / (shards_.size() + 1), fewest_pages, most_pages);
    const std::size_t allowed = pages * brief_pages_in_a_page;
    for (const ShardId shard : std::exchange(changed_lines_, {})) {
        Line& line = lines_[shard];
        // Readers come back a few at a time, so half of the allowance is kept for those that may follow.
        const bool is_crowded = calls_.speaks(since::brief_pages) &&
                                line.weight + line.waiting.size() * brief_pages_in_a_page > allowed / 2;
        while (line.weight < allowed && !line.waiting.empty()) {
            const auto next = line.waiting.extract(line.waiting.begin());
            Feed& feed = feeds_.at(next.mapped());
            // Otherwise the first readers of a full connection could keep its last from ever having a turn.
            if (feed.readers.size() == 1 && feed.readers[0]->is_full()) feed.readers[0]->ticket_ = next.key();
            if (!pause_full_readers(feed)) continue;
            const bool is_brief = is_crowded && !feed.is_far_behind;
            feed.turn = {shard, is_brief ? 1 : brief_pages_in_a_page};
            line.weight += feed.turn->weight;
            is_brief ? subscribe<request::SubscribeBriefly>(feed) : subscribe(feed);
        }
    }
}

void Feeds::list_under_shard(Feed& feed) {
    feed.shard = calls_.shard_of(feed.process);
    const auto [shard, is_first] = shards_.try_emplace(feed.shard);
    // Spread out, so that the readers who all arrived after one failover do not renew together for ever after.
    if (is_first) shard->second.renew_at = calls_.now() + renewal_interval * (16 + feed.shard % 16) / 32;
    shard->second.feeds.emplace(feed.process, feed.key);
}

void Feeds::unlist(const Feed& feed) {
    auto& siblings = shards_.at(feed.shard).feeds;
    const auto [first, last] = siblings.equal_range(feed.process);
    siblings.erase(std::find_if(first, last, [&](const auto& sibling) { return sibling.second == feed.key; }));
    if (siblings.empty()) shards_.erase(feed.shard);
}

void Feeds::close(Feed& feed) {
    if (feed.live || feed.subscription != 0) unsubscribe(feed);
    unlist(feed);
    awaiting_modules_.erase(feed.key);
    behind_since_.erase(feed.key);
    feeds_.erase(FeedKey{feed.key});
}

void Feeds::follow_splits() {
    for (auto& [key, feed] : feeds_) {
        if (feed.shard == calls_.shard_of(feed.process)) continue;
        unlist(feed);
        list_under_shard(feed);
        if (feed.live) subscribe(feed);
    }
}

template <class Request>
void Feeds::subscribe(Feed& feed) {
    if (feed.live) unsubscribe(feed);
    const Request request{feed.process, feed.position};
    feed.subscription = calls_.call(feed.shard, request, subscribe_caller_, feed.key);
}

void Feeds::unsubscribe(Feed& feed) {
    calls_.tell(feed.shard, request::Unsubscribe{feed.subscription});
    live_.erase(feed.subscription);
    feed.live = false;
    behind_since_.try_emplace(feed.key, calls_.now());
}

std::uint64_t Feeds::as_told(const Feed& feed, const FeedReader& reader, RecordNumber number) {
    return reader.has_plain_ids_ ? feed.ids.id_of(number) : number;
}

// In a part for each run of ids, so that the reader can count the records by subtracting.
void Feeds::tell_missed(const Feed& feed, FeedReader& reader, RecordNumber first, RecordNumber last) {
    while (first <= last) {
        const RecordNumber end = reader.has_plain_ids_ ? feed.ids.end_of_run(first, last) : last;
        reader.on_missed(as_told(feed, reader, first), as_told(feed, reader, end));
        first = end + 1;
    }
}

// The shard took the id for a number. False if its answer therefore has the wrong records.
bool Feeds::start_at_plain_id(Feed& feed, RecordNumber answered_after) {
    const PlainId id = *feed.position;
    const PlainIds::Place place = feed.ids.find(id, answered_after);
    feed.position = place.number;
    for (FeedReader* reader : feed.readers) {
        reader->started_ = true;
        reader->on_start(reader->has_plain_ids_ ? id : place.number);
        if (!place.is_own) reader->on_reset(as_told(feed, *reader, place.number));
    }
    return place.number == id || place.number == answered_after;
}

void Feeds::on_subscribed(Feed& feed, const answer::Subscribed& subscribed) {
    end_turn(feed);
    feed.is_far_behind = subscribed.more;
    awaiting_modules_.erase(feed.key);
    feed.ids = PlainIds(subscribed.eras);
    if (std::exchange(feed.is_at_plain_id, false) && !start_at_plain_id(feed, subscribed.after)) {
        unsubscribe(feed);
        return join_line(feed);
    }
    const std::span<const EraStart> eras = eras_in(subscribed.eras);
    const RecordNumber asked = feed.position.value_or(subscribed.after);
    const std::optional<RecordNumber> fork = find_fork(eras, subscribed.after, asked, feed.era);
    feed.position = fork.value_or(subscribed.after);
    for (FeedReader* reader : feed.readers) {
        if (!std::exchange(reader->started_, true)) reader->on_start(as_told(feed, *reader, asked));
        if (feed.position > asked) tell_missed(feed, *reader, asked + 1, *feed.position);
        if (feed.position >= asked) continue;
        reader->era_ = 0;
        reader->on_reset(as_told(feed, *reader, *feed.position));
    }
    // Given a later era than its record's, a reader would be reset by a backup from before that era.
    enter(feed, era_of(*feed.position, eras));
    if (fork) return join_line(feed);
    pass_on(feed, subscribed.after + 1, subscribed.records, eras);
    if (!subscribed.more && !awaiting_modules_.contains(feed.key)) enter(feed, latest_era(subscribed));
    if (!pause_full_readers(feed)) return;
    if (subscribed.more && !awaiting_modules_.contains(feed.key)) return join_line(feed);
    feed.live = true;
    behind_since_.erase(feed.key);
    live_.emplace(feed.subscription, &feed);
    merge_if_level(feed);
}

void Feeds::on_answer(RequestId id, const answer::Any& answer) {
    const auto found = live_.find(id);
    if (found == live_.end()) return;
    Feed& feed = *found->second;
    if (awaiting_modules_.contains(feed.key)) return;
    if (const auto* records = std::get_if<answer::Records>(&answer)) {
        on_records(feed, *records);
    } else if (const auto* reminder = std::get_if<answer::Reminder>(&answer)) {
        if (reminder->latest > feed.position) subscribe(feed);
    } else if (const auto* again = std::get_if<answer::Subscribed>(&answer)) {
        TANDEM_RARE("dispatch: a resent subscription was answered twice");
        if (again->more || latest_era(*again) > feed.era || jumps_in(again->eras) != feed.ids.jumps())
            return subscribe(feed);
        on_records(feed, {again->after + 1, again->records});
    }
}

void Feeds::on_records(Feed& feed, const answer::Records& records) {
    if (records.first - 1 > feed.position) {
        TANDEM_RARE("dispatch: a hole in a subscription");
        return subscribe(feed);
    }
    if (records.began > feed.era) {
        if (records.first <= feed.position) return subscribe(feed);  // A recovery has taken records back.
        enter(feed, records.began);
    }
    pass_on(feed, records.first, records.records);
    if (pause_full_readers(feed)) merge_if_level(feed);
}

void Feeds::enter(Feed& feed, Era era) {
    feed.era = era;
    for (FeedReader* reader : feed.readers) {
        if (std::exchange(reader->era_, era) != era) reader->on_era(era);
    }
}

void Feeds::pass_on(Feed& feed, RecordNumber first, ByteView records, std::span<const EraStart> eras) {
    wire::Reader list(records);
    for (RecordNumber number = first; !list.done(); ++number) {
        const auto message = list.get<ByteView>();
        if (!list.ok() || number <= feed.position) continue;
        if (!calls_.can_describe(message)) {
            feed.undescribed = message.substr(0, sizeof(std::uint32_t));
            awaiting_modules_.insert(feed.key);
            return;
        }
        if (!eras.empty()) enter(feed, era_of(number, eras));
        feed.position = number;
        for (FeedReader* reader : feed.readers) reader->on_record(as_told(feed, *reader, number), message);
    }
}

// False if that leaves no reader, in which case the feed is gone.
bool Feeds::pause_full_readers(Feed& feed) {
    std::erase_if(feed.readers, [&](FeedReader* reader) {
        if (!reader->is_full()) return false;
        reader->position_ = feed.position;
        reader->feed_.reset();
        reader->is_paused_ = true;
        reader->is_far_behind_ = feed.is_far_behind;
        paused_since_[reader] = calls_.now();
        return true;
    });
    if (!feed.readers.empty()) return true;
    close(feed);
    return false;
}

void Feeds::merge_if_level(Feed& feed) {
    const auto [first, last] = shards_.at(feed.shard).feeds.equal_range(feed.process);
    for (auto sibling = first; sibling != last; ++sibling) {
        if (sibling->second == feed.key) continue;
        Feed& other = feeds_.at(sibling->second);
        if (!other.live || other.position != feed.position || other.era != feed.era) continue;
        for (FeedReader* reader : feed.readers) reader->feed_ = other.key;
        other.readers.insert(other.readers.end(), feed.readers.begin(), feed.readers.end());
        return close(feed);
    }
}

std::vector<Feeds::FeedKey> Feeds::live_feeds(ShardId shard) const {
    std::vector<FeedKey> keys;
    if (const auto found = shards_.find(shard); found != shards_.end()) {
        for (const auto& [process, key] : found->second.feeds) {
            if (feeds_.at(key).live) keys.push_back(key);
        }
    }
    return keys;
}

// So many can be behind at once that only the oldest is looked up.
void Feeds::add_to(work::Waits& waits) const {
    const auto since = [](const auto& each) { return each.second; };
    if (const auto oldest = std::ranges::min_element(behind_since_, {}, since); oldest != behind_since_.end()) {
        const ShardId shard = feeds_.at(oldest->first).shard;
        waits.note(work::Queue::stream, oldest->second, shard, calls_.primary(shard));
    }
    for (const auto& [reader, paused_at] : paused_since_) waits.note(work::Queue::reader, paused_at);
}

void Feeds::resubscribe_all(ShardId shard) {
    for (const FeedKey key : live_feeds(shard)) subscribe(feeds_.at(key));
}

void Feeds::tick() {
    for (const FeedKey key : awaiting_modules_) {
        if (Feed& feed = feeds_.at(key); feed.live && calls_.can_describe(feed.undescribed)) subscribe(feed);
    }
    if (calls_.now() < next_renewal_check_) return;
    next_renewal_check_ = calls_.now() + renewal_check_interval;
    for (auto& [id, shard] : shards_) {
        if (!shard.renewing && calls_.now() >= shard.renew_at) renew(id, shard);
    }
    probe_quiet_boxes();
}

void Feeds::renew(ShardId id, Shard& shard) {
    shard.renewing = true;
    shard.renew_at = calls_.now() + renewal_interval;
    calls_.call(id, request::Renew{}, renew_caller_, id);
}

// A probe is a log entry, so there is one for each box and not for each shard. One that stays unanswered is followed by
// another shard's, in case only the first shard has stopped.
void Feeds::probe_quiet_boxes() {
    for (const auto& [id, shard] : shards_) {
        if (const auto box = calls_.primary(id))
            box_answered_[*box] = std::max(box_answered_[*box], calls_.last_answer(id));
    }
    std::set<BoxId> probed;
    for (auto& [id, shard] : shards_) {
        const auto box = calls_.primary(id);
        if (!box || shard.renewing || calls_.now() - box_answered_[*box] < quiet_before_probe) continue;
        // Otherwise a Subscribe is on its way, which asks as much.
        const bool subscribed = feeds_.at(shard.feeds.begin()->second).live;
        if (subscribed && probed.insert(*box).second) renew(id, shard);
    }
}

void Feeds::on_renewed(ShardId shard, const answer::Renewed& renewed) {
    std::map<RequestId, RecordNumber> unclaimed;
    for (const auto& subscription : renewed.subscriptions) unclaimed.emplace(subscription.id, subscription.latest);
    if (const auto found = shards_.find(shard); found != shards_.end()) {
        for (const auto& [process, key] : found->second.feeds) {
            Feed& feed = feeds_.at(key);
            const auto listed = unclaimed.extract(feed.subscription);
            if (!feed.live || (listed && listed.mapped() <= feed.position)) continue;
            TANDEM_RARE("dispatch: a renewal found a subscription missing or behind");
            subscribe(feed);
        }
    }
    // Left by an earlier run or a lost Unsubscribe. Our renewals would keep them for ever.
    for (const auto& [id, latest] : unclaimed) calls_.tell(shard, request::Unsubscribe{id});
}

}  // namespace tandem
