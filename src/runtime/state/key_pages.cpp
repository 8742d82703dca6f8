#include "runtime/state/key_pages.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/rare.hpp"
#include "protocol/notice.hpp"

namespace tandem::runtime {
namespace {

// A saved point is this, if it follows from the name's hash as that of a name with no group does, or else one more
// than itself.
constexpr std::uint64_t saved_as_usual_point = 0;

constexpr std::size_t changes_left_alone = 16'384;  // Until the next sweep.

Point usual_point_of(wire::Fixed64 process) {
    return static_cast<Point>(static_cast<std::uint64_t>(process) >> 32U);
}

ByteView erased_refusal() {
    static const std::string sealed = seal(Notice{Notice::Kind::refused, "the reason was erased with the process"});
    return sealed;
}

// No fewer than it takes in a spilled page.
std::size_t paged_bytes_of(const Key& key) {
    constexpr std::size_t fixed_fields = 40;
    constexpr std::size_t unusual_point = 4;
    constexpr std::size_t short_reply = 80;
    constexpr std::size_t longer_lengths = 6;
    if (key.has_left) return 4;
    return fixed_fields + (key.point && *key.point != usual_point_of(key.process) ? unusual_point : 0) +
           key.reply.size() + (key.reply.size() > short_reply ? longer_lengths : 0);
}

Key take_paged_key(wire::Reader& page) {
    wire::Reader record(page.get<ByteView>());
    return Key::load(record);
}

}  // namespace

bool is_erased_reply(ByteView reply) {
    return reply == forgotten_notice() || reply == erased_refusal();
}

void Key::erase_reply(bool tells_repeats) {
    if (reply.empty()) return;
    // What an erasure notes for itself has no digest.
    const ByteView notice = notice_in(reply, Notice::Kind::refused) ? erased_refusal() : forgotten_notice();
    std::string(tells_repeats && digest != 0 ? notice : ByteView()).swap(reply);
}

void Key::save(Buffer& out) const {
    if (has_left) return;
    wire::put(out, id, since, digest, process, reply);
    if (point) wire::put(out, *point == usual_point_of(process) ? saved_as_usual_point : std::uint64_t{*point} + 1);
}

Key Key::load(wire::Reader& in) {
    if (in.done()) return {.has_left = true};
    Key key{in.get<KeyId>(), in.get<WallTime>(), in.get<InputDigest>(), in.get<wire::Fixed64>(), in.get<std::string>()};
    if (in.done()) return key;
    const std::uint64_t saved = in.varint();
    key.point = saved == saved_as_usual_point ? usual_point_of(key.process) : static_cast<Point>(saved - 1);
    return key;
}

void KeyPages::Page::add(Key key) {
    bytes += paged_bytes_of(key);
    latest = std::max(latest, key.since);
    if (key.is_unplaced()) unplaced.push_back(key.process);
    keys.push_back(std::move(key));
}

std::size_t KeyPages::page_bytes() const {
    return spill_ == nullptr ? SpillOptions::usual_page_bytes : spill_->page_bytes();
}

KeyNumber KeyPages::end_of(Pages::const_iterator page) const {
    return ++page == pages_.end() ? end_ : page->first;
}

bool KeyPages::edit(Key& key, EditNumber edited_through) const {
    if (!key.point || edited_through == edits_) return false;
    if (edited_through < divided_by_ && !kept_.contains(*key.point)) {
        key = {.has_left = true};
        return true;
    }
    if (key.reply.empty()) return false;
    bool has_changed = false;
    for (auto [erasure, end] = erasures_.equal_range(key.process); erasure != end; ++erasure) {
        if (erasure->second.number <= edited_through) continue;
        key.erase_reply(erasure->second.tells_repeats);
        has_changed = true;
    }
    return has_changed;
}

std::pair<std::vector<Key>, bool> KeyPages::read_and_edit(const Held& held) const {
    std::vector<Key> keys = held.page->keys;
    const Buffer spilled = held.page->spilled.read();
    for (wire::Reader in(spilled.view()); !in.done();) keys.push_back(take_paged_key(in));
    bool has_changed = false;
    for (Key& key : keys) has_changed |= edit(key, held.edited_through);
    return {std::move(keys), has_changed};
}

const Key& KeyPages::at(KeyNumber number) const {
    TANDEM_CHECK(first_ <= number && number < end_);
    for (const KeysApart* const keys : {&changed_, &at_hand_}) {
        const auto apart = keys->find(number);
        if (apart == keys->end()) continue;
        if (apart->second.edited_through == edits_) return apart->second.key;
        found_ = apart->second.key;
        edit(found_, apart->second.edited_through);
        return found_;
    }
    const auto& [first, held] = *std::prev(pages_.upper_bound(number));
    const Page& page = *held.page;
    if (!page.keys.empty() && held.edited_through == edits_) return page.keys[number - first];
    if (page.keys.empty()) {
        if (read_.from != page.spilled) read_ = {page.spilled, std::string(page.spilled.read().view())};
        if (number - first < read_.passed) read_.passed = read_.offset = 0;
        wire::Reader in(ByteView(read_.bytes).substr(read_.offset));
        for (; read_.passed < number - first; ++read_.passed) in.get<ByteView>();
        read_.offset = read_.bytes.size() - in.rest().size();
        found_ = take_paged_key(in);
    } else {
        found_ = page.keys[number - first];
    }
    edit(found_, held.edited_through);
    return found_;
}

KeyPages KeyPages::from(KeyNumber number) const {
    KeyPages part;
    part.first_ = std::clamp(number, first_, end_);
    part.end_ = end_;
    if (part.empty()) return part;
    part.pages_.insert(std::prev(pages_.upper_bound(part.first_)), pages_.end());
    part.changed_.insert(changed_.lower_bound(part.first_), changed_.end());
    part.edits_ = edits_;
    part.erasures_ = erasures_;
    part.kept_ = kept_;
    part.divided_by_ = divided_by_;
    return part;
}

std::vector<KeyNumber> KeyPages::unplaced(std::optional<wire::Fixed64> process) const {
    const auto is_wanted = [&](wire::Fixed64 owner) { return owner == process.value_or(owner); };
    std::vector<KeyNumber> numbers;
    for (auto page = pages_.begin(); page != pages_.end(); ++page) {
        if (std::ranges::none_of(page->second.page->unplaced, is_wanted)) continue;
        for (KeyNumber number = std::max(page->first, first_), end = end_of(page); number < end; ++number) {
            if (const Key& key = at(number); key.is_unplaced() && is_wanted(key.process)) numbers.push_back(number);
        }
    }
    return numbers;
}

bool KeyPages::is_open(const Held& held) const {
    return held.page.use_count() == 1 && !held.page->keys.empty() && held.edited_through == edits_;
}

void KeyPages::rewrite(KeyNumber first, std::vector<Key> keys) {
    read_ = {};  // It would keep a page on disk that may have what has been erased.
    const auto end = pages_.lower_bound(first + keys.size());
    for (auto old = pages_.lower_bound(first); old != end; old = pages_.erase(old)) bytes_ -= old->second.page->bytes;
    Page* page = nullptr;
    for (Key& key : keys) {
        if (page == nullptr || page->bytes + paged_bytes_of(key) > page_bytes()) {
            page = pages_.emplace_hint(end, first, Held{std::make_shared<Page>(), edits_})->second.page.get();
            in_memory_.push_back(first);
        }
        bytes_ += paged_bytes_of(key);
        page->add(std::move(key));
        ++first;
    }
}

KeyPages::Pages::iterator KeyPages::open_page_of(KeyNumber number) {
    const auto page = std::prev(pages_.upper_bound(number));
    if (is_open(page->second)) return page;
    rewrite(page->first, read(page->second));
    return std::prev(pages_.upper_bound(number));
}

// A page that others share is spilled for them too. It is the same page wherever it lies.
void KeyPages::spill_oldest_pages() {
    constexpr std::size_t most_in_memory = 8;
    for (; in_memory_.size() > most_in_memory; in_memory_.pop_front()) {
        const auto held = pages_.find(in_memory_.front());
        if (spill_ == nullptr || held == pages_.end() || held->second.page->keys.empty()) continue;
        TANDEM_RARE("keys go to disk");
        Page& page = *held->second.page;
        Buffer records;
        Buffer record;
        for (const Key& key : page.keys) {
            record.clear();
            key.save(record);
            wire::put(records, record.view());
        }
        page.spilled = SpilledBytes(*spill_, records.view());
        page.keys = std::vector<Key>();
    }
}

void KeyPages::push_back(Key key) {
    const std::size_t bytes = paged_bytes_of(key);
    const auto has_room = [&] {
        return !pages_.empty() && pages_.rbegin()->second.page->bytes + bytes <= page_bytes();
    };
    if (has_room() && !is_open(pages_.rbegin()->second)) open_page_of(end_ - 1);
    if (!has_room()) {
        pages_.emplace_hint(pages_.end(), end_, Held{std::make_shared<Page>(), edits_});
        in_memory_.push_back(end_);
    }
    pages_.rbegin()->second.page->add(std::move(key));
    bytes_ += bytes;
    ++end_;
    spill_oldest_pages();
    if (changed_.size() > changes_left_alone) write_back_a_page();
}

void KeyPages::forget_change(KeyNumber number) {
    const auto change = changed_.find(number);
    if (change == changed_.end()) return;
    changed_bytes_ -= std::min(changed_bytes_, change->second.key.reply.size());
    changed_.erase(change);
    if (changed_.empty()) changed_bytes_ = 0;  // An erasure may have shortened some.
}

void KeyPages::write_back_a_page() {
    const KeyNumber end = end_of(std::prev(pages_.upper_bound(changed_.begin()->first)));
    while (!changed_.empty() && changed_.begin()->first < end) {
        const KeyNumber number = changed_.begin()->first;
        const bool was_at_hand = at_hand_.contains(number);
        open_page_of(number);
        // It may have left in a split, and then its page says so.
        if (const Key& key = at(number); !key.has_left) replace(number, key);
        forget_change(number);
        if (was_at_hand) keep_at_hand(number);
    }
    spill_oldest_pages();
}

void KeyPages::replace_reply(KeyNumber number, Key key) {
    constexpr std::size_t most_changed_bytes = std::size_t{16} << 20U;
    if (is_open(std::prev(pages_.upper_bound(number))->second)) return replace(number, std::move(key));
    forget_change(number);
    at_hand_.erase(number);
    changed_bytes_ += key.reply.size();
    changed_.emplace(number, Apart{std::move(key), edits_});
    while (changed_bytes_ > most_changed_bytes) write_back_a_page();
}

void KeyPages::replace(KeyNumber number, Key key) {
    forget_change(number);
    at_hand_.erase(number);
    const auto held = open_page_of(number);
    Page& page = *held->second.page;
    Key& known = page.keys[number - held->first];
    const std::size_t growth = paged_bytes_of(key) - paged_bytes_of(known);  // It may wrap.
    page.bytes += growth;
    bytes_ += growth;
    page.latest = std::max(page.latest, key.since);
    std::swap(known, key);  // An assignment could keep the room of a large reply.
    if (page.bytes > 2 * page_bytes() && page.keys.size() > 1) rewrite(held->first, std::move(page.keys));
    spill_oldest_pages();
}

void KeyPages::drop_older(WallTime time, const std::function<void(const Key&)>& on_unplaced) {
    constexpr int most_written_back = 128;
    for (int page = 0; page < most_written_back && !changed_.empty(); ++page) write_back_a_page();
    drop_pages_older(time, on_unplaced);
    while (!changed_.empty() && changed_.begin()->first < first_) forget_change(changed_.begin()->first);
    at_hand_.erase(at_hand_.begin(), at_hand_.lower_bound(first_));
}

void KeyPages::drop_pages_older(WallTime time, const std::function<void(const Key&)>& on_unplaced) {
    while (!empty()) {
        const Page& page = *pages_.begin()->second.page;
        const KeyNumber end = end_of(pages_.begin());
        if (page.latest < time && page.unplaced.empty()) first_ = std::max(first_, end);
        for (; first_ < end; ++first_) {
            const Key& key = at(first_);
            if (!key.has_left && key.since >= time) return;
            if (key.is_unplaced()) on_unplaced(key);
        }
        bytes_ -= page.bytes;
        pages_.erase(pages_.begin());
        read_ = {};
    }
}

void KeyPages::erase_replies(wire::Fixed64 process, bool tells_repeats) {
    if (empty()) return;
    erasures_.emplace(process, Erasure{++edits_, tells_repeats});
}

void KeyPages::keep_only(Range range) {
    if (empty()) return;
    kept_ = {std::max(kept_.from, range.from), std::min(kept_.to, range.to)};
    divided_by_ = ++edits_;
}

void KeyPages::begin_tidying() {
    tidying_through_ = edits_;
    next_to_tidy_ = 0;
}

bool KeyPages::tidy_piece(std::size_t bytes) {
    if (tidied_through_ == tidying_through_) return true;
    for (std::size_t tidied = 0; next_to_tidy_ < end_ && !empty();) {
        if (tidied >= bytes) return false;
        const auto page = std::prev(pages_.upper_bound(std::max(next_to_tidy_, first_)));
        next_to_tidy_ = end_of(page);
        if (page->second.edited_through >= tidying_through_) continue;
        tidied += page->second.page->bytes;
        auto [keys, has_changed] = read_and_edit(page->second);
        if (!has_changed) {
            page->second.edited_through = edits_;
            continue;
        }
        // After a split it has room for those of the page before.
        const auto first =
            page == pages_.begin() || page->second.edited_through >= divided_by_ ? page : std::prev(page);
        std::vector<Key> all = first == page ? std::vector<Key>() : read(first->second);
        std::ranges::move(keys, std::back_inserter(all));
        rewrite(first->first, std::move(all));
        spill_oldest_pages();
    }
    for (KeysApart* const keys : {&changed_, &at_hand_}) {
        for (auto& [number, apart] : *keys) edit(apart.key, std::exchange(apart.edited_through, edits_));
    }
    tidied_through_ = tidying_through_;
    std::erase_if(erasures_, [&](const auto& erasure) { return erasure.second.number <= tidied_through_; });
    return true;
}

}  // namespace tandem::runtime
