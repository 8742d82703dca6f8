#include "runtime/state/channels.hpp"

#include <algorithm>

#include "base/rare.hpp"
#include "protocol/parcel.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

// Answers "through which number are the sends to this shard confirmed?".
class Confirmations {
public:
    explicit Confirmations(const event::Confirmed& confirmed) : through_(confirmed.through) {
        for (const auto& [to, first_unconfirmed] : confirmed.lagging) {
            lagging_[to] = std::min(through_, std::max<SendNumber>(first_unconfirmed, 1) - 1);
        }
    }

    [[nodiscard]] SendNumber through(ShardId to) const {
        if (lagging_.empty()) return through_;
        const auto found = lagging_.find(to);
        return found == lagging_.end() ? through_ : found->second;
    }

private:
    SendNumber through_;
    boost::unordered_flat_map<ShardId, SendNumber> lagging_;
};

}  // namespace

void charge_authors(DebtChanges& changes, ByteView letters, Debt each) {
    for (wire::Reader reader(letters); !reader.done();) {
        const std::int64_t unread = std::ssize(reader.rest());
        const ByteView author = read_author(reader);
        if (author.empty()) continue;
        auto found = changes.find(author);
        if (found == changes.end()) found = changes.emplace(author, Debt{}).first;
        found->second.bytes += each.bytes * (unread - std::ssize(reader.rest()));
        found->second.overdue_sends += each.overdue_sends;
    }
}

SendNumbers Outbox::spend_numbers() {
    const SendNumber after = std::max(last_number_, numbers_spent_);
    numbers_spent_ += limits::send_numbers_per_entry;
    return {after, numbers_spent_};
}

void Outbox::close_entry(const Packing& packing, Buffer* sends) {
    const std::size_t bytes = loose_.size() - closed_bytes_;
    if (bytes > packing.parcel_bytes || last_number_ > numbers_spent_) [[unlikely]] {
        const ByteView packed = close_and_pack_entry(packing);  // Only that tells how many numbers it borrows.
        if (sends != nullptr) sends->append(packed);
        return;
    }
    const SendNumbers numbers = spend_numbers();
    if (bytes == 0) return;
    if (sends != nullptr) pack_letters(loose_.view().substr(closed_bytes_), packing, numbers, *sends);
    loose_entries_.push_back({bytes, packing, numbers});
    closed_bytes_ += bytes;
    last_number_ = numbers.closing;
}

ByteView Outbox::close_and_pack_entry(const Packing& packing) {
    pack_all();
    const std::size_t start = recent_.size();
    const SendNumbers numbers = spend_numbers();
    if (!loose_.empty()) last_number_ = pack_letters(loose_.view(), packing, numbers, recent_);
    loose_shrinker_.consume(loose_, loose_.size());
    return recent_.view().substr(start);
}

SendNumber Outbox::closing_number() const {
    return std::max(last_number_ + 1, numbers_spent_ + limits::send_numbers_per_entry);
}

DebtChanges Outbox::readdress(const Layout& before, const Layout& after, Spill& spill, Buffer* sends) {
    const auto has_split = [&](ShardId shard) { return before.edition_of(shard) != after.edition_of(shard); };
    DebtChanges changes;
    Buffer halves;
    const auto divide = [&](SendNumber number, ByteView payload) {
        const Parcel parcel = Parcel::open(payload);
        halves.clear();
        pack_letters(parcel.letters, {&after, payload.size(), parcel.stamp}, {number - 1, number}, halves);
        if (sends != nullptr) sends->append(halves.view());
        return halves.view();
    };
    for (ShardId to = 0; to < before.size(); ++to) {
        if (!has_split(to)) continue;
        if (sends != nullptr) wire::put_frame<output::Any>(*sends, output::Recall{to});
        const auto backlog = lagging_.extract(to);
        if (backlog.empty()) continue;
        TANDEM_RARE("sends that lag are addressed again");
        for (const auto part : {&Backlog::overdue, &Backlog::later}) {
            const std::int64_t overdue = part == &Backlog::overdue ? 1 : 0;
            (backlog.mapped().*part).for_each([&](const LaggingSend& whole) {
                charge_authors(changes, Parcel::open(whole.parcel).letters, {-1, -overdue});
                for_each_send(divide(whole.number, whole.parcel), [&](const output::Send& half) {
                    (lagging_[half.to].*part).push_back(spill, {half.number, whole.since, half.payload});
                    charge_authors(changes, Parcel::open(half.payload).letters, {1, overdue});
                });
            });
        }
    }
    const Buffer recent = std::exchange(recent_, Buffer());
    for_each_send(recent.view(), [&](const output::Send& send) {
        if (has_split(send.to)) return recent_.append(divide(send.number, send.payload));
        wire::put_frame<output::Any>(recent_, send);
    });
    std::erase_if(changes, [](const auto& change) { return change.second == Debt{}; });
    return changes;
}

void Outbox::take_loose_through(SendNumber number, bool wanted) {
    std::size_t taken = 0;
    for (; !loose_entries_.empty() && loose_entries_.front().numbers.closing <= number; loose_entries_.pop_front()) {
        const auto& [bytes, packing, numbers] = loose_entries_.front();
        if (wanted) pack_letters(loose_.view().substr(taken, bytes), packing, numbers, recent_);
        taken += bytes;
    }
    closed_bytes_ -= taken;
    loose_shrinker_.consume(loose_, taken);
}

void Outbox::append_recent(Buffer& sends) const {
    sends.append(recent_.view());
    ByteView letters = loose_.view();
    for (const auto& [bytes, packing, numbers] : loose_entries_) {
        pack_letters(letters.substr(0, bytes), packing, numbers, sends);
        letters.remove_prefix(bytes);
    }
}

DebtChanges Outbox::confirm(const event::Confirmed& confirmed, WallTime now, Spill& spill) {
    const Confirmations confirmations(confirmed);
    DebtChanges changes;
    for (auto at = lagging_.begin(); at != lagging_.end();) {
        Backlog& backlog = at->second;
        backlog.drop_through(confirmations.through(at->first), changes);
        backlog.charge_overdue(now, changes, spill);
        at = backlog.overdue.empty() && backlog.later.empty() ? lagging_.erase(at) : std::next(at);
    }
    take_loose_through(confirmed.through, /*wanted=*/!confirmed.lagging.empty());
    ByteView left = confirmed.through >= last_number_ && confirmed.lagging.empty() ? ByteView{} : recent_.view();
    for (wire::Reader frames(left); !left.empty(); left = frames.rest()) {
        frames.varint();  // The tag: all are sends.
        const auto send = frames.get<output::Send>();
        if (send.number > confirmed.through) break;
        if (send.number <= confirmations.through(send.to)) continue;
        lagging_[send.to].later.push_back(spill, {send.number, now, send.payload});
        charge_authors(changes, Parcel::open(send.payload).letters, {1, 0});
    }
    shrinker_.consume(recent_, recent_.size() - left.size());
    return changes;
}

void Outbox::Backlog::drop_through(SendNumber number, DebtChanges& changes) {
    const auto drop = [&](Spool<LaggingSend>& sends, Debt each) {
        for (; !sends.empty() && sends.front().number <= number; sends.pop_front()) {
            charge_authors(changes, Parcel::open(sends.front().parcel).letters, each);
        }
    };
    drop(overdue, {-1, -1});
    drop(later, {-1, 0});
}

void Outbox::Backlog::charge_overdue(WallTime now, DebtChanges& changes, Spill& spill) {
    while (!later.empty() && now - later.front().since >= limits::press_unconfirmed_age) {
        charge_authors(changes, Parcel::open(later.front().parcel).letters, {0, 1});
        make_first_overdue(spill);
    }
}

void Outbox::Backlog::make_first_overdue(Spill& spill) {
    overdue.push_back(spill, later.front());
    later.pop_front();
}

void Outbox::append_unconfirmed(Buffer& outputs) const {
    for (const auto& [to, backlog] : lagging_) {
        const auto append = [&outputs, to = to](const LaggingSend& send) {
            wire::put_frame<output::Any>(outputs, output::Send{to, send.number, send.parcel});
        };
        backlog.overdue.for_each(append);
        backlog.later.for_each(append);
    }
    append_recent(outputs);
}

void Outbox::save(Buffer& out) const {
    wire::put(out, last_number_);
    wire::put(out, numbers_spent_);
    Buffer recent;
    append_recent(recent);
    wire::put(out, recent.view());
    wire::put(out, lagging_.size());
    // Growing step by step would touch up to three times the memory that a large backlog needs.
    std::size_t backlog_bytes = 0;
    const auto count = [&](const LaggingSend& send) {
        constexpr std::size_t most_beside_the_parcel = 30;
        backlog_bytes += most_beside_the_parcel + send.parcel.size();
    };
    for (const auto& [to, backlog] : lagging_) {
        backlog.overdue.for_each(count);
        backlog.later.for_each(count);
    }
    out.reserve(backlog_bytes);
    for (const auto& [to, backlog] : lagging_) {
        wire::put(out, to);
        wire::put(out, backlog.overdue.size() + backlog.later.size());
        backlog.overdue.save(out);
        backlog.later.save(out);
        wire::put(out, backlog.overdue.size());
    }
}

void Outbox::load(wire::Reader& in, Spill& spill) {
    in.read(last_number_);
    in.read(numbers_spent_);
    recent_.append(in.get<ByteView>());
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        Backlog& backlog = lagging_[in.get<ShardId>()];
        backlog.later.load(spill, in);
        const std::uint64_t overdue = in.varint();
        if (overdue > backlog.later.size()) return in.fail();
        for (std::uint64_t moved = 0; moved < overdue; ++moved) backlog.make_first_overdue(spill);
    }
}

// The table is cold at every fold, so several notes for each of its places share the cost of loading it.
void Taken::make_room() {
    constexpr std::size_t fewest = 16;
    constexpr std::size_t most = 512;
    fold();
    latest_.reserve(std::clamp(3 * highest_.size(), fewest, most));
}

void Taken::fold() {
    for (const auto& [from, number] : latest_) {
        SendNumber& highest = highest_[from];
        highest = std::max(highest, number);
    }
    latest_.clear();
}

std::vector<from_node::Leading::Taken> Taken::list() {
    fold();
    std::vector<from_node::Leading::Taken> list;
    list.reserve(highest_.size());
    for (const auto& [from, highest] : highest_) list.push_back({from, highest});
    std::ranges::sort(list, {}, &from_node::Leading::Taken::from);
    return list;
}

}  // namespace tandem::runtime
