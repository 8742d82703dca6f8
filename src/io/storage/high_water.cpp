#include "io/storage/high_water.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "io/storage/block.hpp"

namespace tandem::storage {
namespace {

// They take turns, so that a torn write leaves the mark before it.
constexpr std::uint64_t file_count = 2;
constexpr Duration witness_delay{50'000};  // News of other disks waits this long for a mark that is due anyway.

// Only a later term surpasses it.
constexpr Position end_of(Term term) {
    return {term, LogIndex{std::numeric_limits<std::uint64_t>::max()}};
}

}  // namespace

struct HighWater::Stored {
    struct Witnessed {
        BoxId box = 0;
        DiskAge age;
    };
    struct OfProtocol9 {
        AgesTold told;
        std::vector<ShardPosition> committed;
        friend bool operator==(const OfProtocol9&, const OfProtocol9&) = default;
    };
    std::vector<ShardPosition> shards;
    Position others;
    std::vector<Tail> tails;
    std::vector<Witnessed> witnessed;
    wire::Tail<OfProtocol9> later;
};

Position HighWater::Positions::of(ShardId shard) const {
    const auto found = by_shard.find(shard);
    return found == by_shard.end() ? others : found->second;
}

void HighWater::Positions::raise(ShardId shard, Position position) {
    Position& kept = by_shard.try_emplace(shard, others).first->second;
    kept = std::max(kept, position);
}

HighWater::HighWater(Folder folder, bool is_expected, Completions& completions) : folder_(std::move(folder)) {
    if (!load() && is_expected) inherited_tails_ = {{.serial = 0, .allocated = page_bytes}};  // No segment is number 0.
    writer_ = std::jthread([this, on_failure = completions.passing_on_failure()](const std::stop_token& stop) {
        ::pthread_setname_np(::pthread_self(), "high-water");
        try {
            keep_writing(stop);
        } catch (const std::exception&) {
            on_failure(std::current_exception());
        }
    });
}

bool HighWater::load() {
    std::optional<Stored> newest;
    for (std::uint64_t turn = 0; turn < file_count; ++turn) {
        Pages pages;
        if (const auto file = open_stored(folder_.high_water(turn))) pages.load(*file, 0, file->size());
        const auto block = parse_block(pages.view(), {folder_.cluster, turn, 0});
        auto stored = block ? wire::decode<Stored>(block->payload) : std::nullopt;
        if (!stored || block->header.write < writes_) continue;
        // Two marks of one number differ only in what they have seen of other disks.
        if (std::exchange(writes_, block->header.write) != block->header.write) witnessed_.clear();
        for (const auto& [box, age] : stored->witnessed)
            witnessed_[box] = std::ranges::max(witnessed_[box], age, {}, &DiskAge::now);
        newest_file_ = turn;
        newest = std::move(stored);
    }
    if (!newest) return false;
    for (const auto& [shard, position] : newest->shards) inherited_.by_shard[shard] = position;
    inherited_.others = newest->others;
    inherited_tails_ = std::move(newest->tails);
    age_ = age_at_start_ = writes_;
    for (const auto& [shard, position] : newest->later.committed) committed_.raise(shard, position);
    told_ = newest->later.told;
    told_.begin_run(age_at_start_);
    told_before_ = told_;
    return true;
}

Position HighWater::of(ShardId shard) const {
    const std::lock_guard lock(mutex_);
    return std::max(inherited_.of(shard), own_.of(shard));
}

Position HighWater::inherited(ShardId shard) const {
    const std::lock_guard lock(mutex_);
    return inherited_.of(shard);
}

bool HighWater::has_lost_a_tail(const Survey& survey) const {
    return std::ranges::any_of(inherited_tails_, [&](const Tail& tail) {
        const auto found = survey.find(tail.serial);
        if (found == survey.end()) return true;
        const Condition& condition = found->second.condition;
        return condition.file_bytes < tail.allocated || condition.end_of_damage > tail.marked;
    });
}

std::optional<Position> HighWater::inherited_reach(ShardId shard) const {
    const Position reported = of(shard);
    const std::lock_guard lock(mutex_);
    return is_settled_ && found_.of(shard) >= reported ? std::optional(found_.of(shard)) : std::nullopt;
}

void HighWater::note_found(ShardId shard, Position position) {
    const std::lock_guard lock(mutex_);
    found_.raise(shard, position);
}

void HighWater::settle(const Survey& survey) {
    const std::lock_guard lock(mutex_);
    is_settled_ = true;
    for (const auto& [serial, segment] : survey) {
        for (const auto& [shard, position] : segment.highest) {
            inherited_.raise(shard, position);
            found_.raise(shard, position);
        }
    }
    if (has_lost_a_tail(survey)) {
        spdlog::warn("the newest journal files in {} are missing, cut short or damaged", folder_.path.native());
        inherited_.others = end_of(Term{});
        for (auto& [shard, position] : inherited_.by_shard) position = end_of(position.term);
    }
    for (const ShardId shard : dropped_) inherited_.by_shard[shard] = {};
    inherited_tails_.clear();
    note_change();
}

void HighWater::note_started(std::vector<ShardPosition>& entries) {
    const std::lock_guard lock(mutex_);
    in_flight_.swap(entries);
}

void HighWater::mark_synced(Serial segment, std::uint64_t end) {
    const std::lock_guard writing(writing_);
    {
        const std::lock_guard lock(mutex_);
        for (const auto& [shard, position] : in_flight_) own_.raise(shard, position);
        std::erase_if(own_tails_, [&](const Tail& tail) { return tail.serial < segment; });
        own_tails_.front().marked = end;
    }
    write(true);
}

void HighWater::note_saved(ShardId shard, Position position) {
    const std::lock_guard lock(mutex_);
    own_.raise(shard, position);
    note_change();
}

void HighWater::drop(ShardId shard) {
    const std::lock_guard lock(mutex_);
    dropped_.insert(shard);
    if (inherited_.of(shard) != Position{}) inherited_.by_shard[shard] = {};
    own_.by_shard.erase(shard);
    std::erase_if(in_flight_, [&](const ShardPosition& each) { return each.shard == shard; });
    committed_.by_shard.erase(shard);
    note_change();
}

// It goes with the next mark that is written anyway.
void HighWater::note_committed(ShardId shard, Position position) {
    const std::lock_guard lock(mutex_);
    committed_.by_shard[shard] = position;
}

Position HighWater::committed(ShardId shard) const {
    const std::lock_guard lock(mutex_);
    return committed_.of(shard);
}

std::uint64_t HighWater::confide_in(const std::vector<BoxId>& witnesses) {
    const std::lock_guard lock(mutex_);
    told_.confide_in(witnesses, age_at_start_);
    note_change();
    return writes_ + 1;
}

bool HighWater::witness(BoxId box, DiskAge age) {
    const std::lock_guard lock(mutex_);
    const DiskAge seen = std::exchange(witnessed_[box], age);
    if (age.now != seen.now) note_change_that_can_wait();
    // By now a restarted disk may have passed the age that it had lost.
    return age.at_start != 0 && (age.at_start == seen.at_start ? age.now : age.at_start) < seen.now;
}

std::uint64_t HighWater::witnessed(BoxId box) const {
    const std::lock_guard lock(mutex_);
    return witnessed_.contains(box) ? witnessed_.at(box).now : 0;
}

void HighWater::doubt(ShardId shard, Position until) {
    const std::lock_guard lock(mutex_);
    inherited_.raise(shard, until);
    note_change();
}

void HighWater::skip_age_to(std::uint64_t age) {
    const std::lock_guard lock(mutex_);
    least_age_ = std::max(least_age_, age);
    told_.write_off_through(age);
    note_change();
}

Serial HighWater::highest_inherited_segment() const {
    const std::lock_guard lock(mutex_);
    return inherited_tails_.empty() ? 0 : inherited_tails_.back().serial;
}

void HighWater::add_segment(Serial serial, std::uint64_t allocated) {
    const std::lock_guard writing(writing_);
    {
        const std::lock_guard lock(mutex_);
        own_tails_.push_back({serial, allocated});
    }
    write(true);
}

void HighWater::remove_segment(Serial serial) {
    const std::lock_guard writing(writing_);
    {
        const std::lock_guard lock(mutex_);
        std::erase_if(own_tails_, [&](const Tail& tail) { return tail.serial == serial; });
    }
    // Either file may have to stand in for the other, and would take the removal for a loss.
    const auto may_list_it = [&](const std::optional<std::vector<Tail>>& tails) {
        return !tails || std::ranges::count(*tails, serial, &Tail::serial) != 0;
    };
    for (std::uint64_t turn = 0; turn < file_count && std::ranges::any_of(tails_on_disk_, may_list_it); ++turn)
        write(true);
}

void HighWater::note_change() {
    has_news_ = is_older_ = true;
    if (!std::exchange(is_urgent_, true)) on_change_.notify_one();
}

void HighWater::note_change_that_can_wait() {
    has_news_ = true;
    if (std::exchange(is_writer_idle_, false)) on_change_.notify_one();
}

HighWater::Stored HighWater::contents() const {
    Positions all = inherited_;
    for (const auto& [shard, position] : own_.by_shard) all.raise(shard, position);
    Stored stored{.others = all.others, .tails = inherited_tails_};
    for (const auto& [shard, position] : all.by_shard) {
        if (position != all.others) stored.shards.push_back({shard, position});
    }
    stored.tails.insert(stored.tails.end(), own_tails_.begin(), own_tails_.end());
    for (const auto& [box, age] : witnessed_) stored.witnessed.push_back({box, age});
    stored.later.told = told_;
    for (const auto& [shard, position] : committed_.by_shard) stored.later.committed.push_back({shard, position});
    return stored;
}

void HighWater::write(bool is_older) {
    std::unique_lock lock(mutex_);
    const Stored stored = contents();
    ++marks_begun_;
    has_news_ = is_urgent_ = false;
    // News of other disks does not age this one, or idle disks would keep each other writing.
    if (std::exchange(is_older_, false) || is_older) writes_ = std::max(writes_ + 1, least_age_);
    lock.unlock();

    const std::uint64_t turn = newest_file_ = (newest_file_ + 1) % file_count;
    Pages block;
    begin_block(block);
    block.append(wire::encode(stored));
    seal_block(block, {folder_.cluster, turn, 0}, writes_);
    std::optional<os::File>& file = files_.at(turn);
    const bool is_first = !file;
    if (!file) file = direct({folder_.high_water(turn), O_WRONLY | O_CREAT | O_DSYNC});
    file->write_at(0, block.view());
    if (is_first) os::sync_folder(folder_.path);
    tails_on_disk_.at(turn) = stored.tails;
    age_ = writes_;
}

// A stop writes what is left.
void HighWater::keep_writing(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (on_change_.wait(lock, stop, [&] { return !(is_writer_idle_ = !has_news_); })) {
        const std::uint64_t begun = marks_begun_;
        const bool is_urgent = on_change_.wait_for(lock, stop, witness_delay, [&] { return is_urgent_; });
        if (!is_urgent && marks_begun_ != begun) continue;
        lock.unlock();
        {
            const std::lock_guard writing(writing_);
            write(false);
        }
        lock.lock();
    }
}

}  // namespace tandem::storage
