// The table of idempotency keys, beside a plain list that does the same.
#include "runtime/state/keys.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "protocol/notice.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

KeyId numbered_key(std::uint64_t number) {
    return {wire::Fixed64{hash64(std::to_string(number))}, wire::Fixed64{number}};
}

std::string awaited_notice() {
    return seal(Notice{Notice::Kind::awaited, "w/1"});
}

std::string saved_keys(const KeyPages& pages) {
    Buffer out;
    for (KeyNumber number = pages.first(); number < pages.end(); ++number) {
        wire::put(out, number);
        pages.at(number).save(out);
    }
    return std::string(out.view());
}

void tidy_all(Keys& keys) {
    keys.begin_tidying();
    while (!keys.tidy_piece(limits::kib)) continue;
}

// The second table has no spill and is never tidied, and that must not show.
class DrawnKeys : public testing::TestWithParam<int> {
protected:
    struct Listed {
        std::string process;
        KeyId id;
        Key key;
    };

    DrawnKeys() { tables[0].use(spill); }

    std::uint64_t draw(std::uint64_t below) { return dice() % below; }
    std::string draw_process() { return fmt::format("w/{}", draw(40)); }
    std::string draw_reply() { return draw(5) == 0 ? awaited_notice() : draw_text(); }
    std::string draw_text() { return std::string(draw(3) == 0 ? draw(draw(20) == 0 ? 2000 : 30) : 0, 'r'); }

    void add() {
        const std::string process = draw_process();
        if (!own.contains(point_of(process))) return;
        Listed added{process, numbered_key(++made), {.since = now, .digest = 7, .reply = draw_reply()}};
        const Protocol protocol = draw(10) == 0 ? oldest_protocol : newest_protocol;
        if (protocol == newest_protocol) added.key.point = point_of(process);
        for (Keys& keys : tables) keys.add_for_input(process, added.id, 7, added.key.reply, now, protocol);
        listed.push_back(added);
    }

    void set_reply() {
        Listed& changed = listed[draw(listed.size())];
        changed.key.reply = draw_reply();
        for (Keys& keys : tables) keys.set_reply(changed.process, changed.id.low, changed.key.reply);
    }

    void erase() {
        const std::string process = draw_process();
        const bool tells_repeats = draw(2) == 0;
        for (Keys& keys : tables) keys.drop_replies(wire::Fixed64{hash64(process)}, tells_repeats);
        for (Listed& each : listed) {
            if (each.process == process) each.key.erase_reply(tells_repeats);
        }
    }

    void split() {
        const Range upper{own.from + own.width() * (2 + draw(5)) / 8, own.to};
        const bool follows_child = draw(2) == 0;
        for (Keys& keys : tables) {
            Keys child = keys.divide(upper);
            if (follows_child) keys = std::move(child);
        }
        own = follows_child ? upper : Range{own.from, upper.from};
        forget_if([&](const Key& key) { return key.point && !own.contains(*key.point); });
    }

    void expire() {
        now += 1h * draw(5);
        const KeyNumber first = tables[0].first_number();
        for (Keys& keys : tables) keys.expire(now);
        EXPECT_GE(tables[0].first_number(), first);
        forget_if([&](const Key& key) { return now - key.since > limits::key_age; });
    }

    void forget_if(const auto& is_gone) {
        std::ranges::copy_if(listed, std::back_inserter(gone), is_gone, &Listed::key);
        std::erase_if(listed, [&](const Listed& each) { return is_gone(each.key); });
    }

    void compare() {
        for (const Listed& each : listed)
            ASSERT_EQ(tables[0].find(each.process, each.id).value_or(Key{.reply = "none"}).reply, each.key.reply);
        for (const Listed& each : std::exchange(gone, {})) ASSERT_FALSE(tables[0].contains(each.process, each.id));
        ASSERT_TRUE(saved_keys(tables[0].pages()) == saved_keys(tables[1].pages()));
        Keys loaded;
        for (KeyNumber number = tables[0].first_number(); number < tables[0].end_number(); ++number)
            loaded.append(tables[0].pages().at(number));
        ASSERT_EQ(loaded.checksum(), tables[0].checksum());
        ASSERT_TRUE(saved_keys(frozen) == saved_frozen);
        frozen = tables[0].pages().from(draw(tables[0].end_number() + 1));
        saved_frozen = saved_keys(frozen);
    }

    std::mt19937_64 dice{static_cast<std::uint64_t>(GetParam())};
    Spill spill{{.page_bytes = std::size_t{64} << (GetParam() % 6)}};
    std::array<Keys, 2> tables;
    KeyPages frozen;
    std::string saved_frozen;
    std::deque<Listed> listed;
    std::deque<Listed> gone;
    Range own = all_points;
    WallTime now{1000h};
    std::uint64_t made = 0;
};

TEST_P(DrawnKeys, AreThoseOfAPlainList) {
    for (int step = 1; step <= 6000 && !HasFailure(); ++step) {
        add();
        if (draw(4) == 0 && !listed.empty()) set_reply();
        if (draw(100) == 0) erase();
        if (draw(200) == 0) expire();
        if (draw(2500) == 0) split();
        if (draw(300) == 0) tables[0].begin_tidying();
        if (draw(5) == 0) tables[0].tidy_piece(500);
        if (step % 500 == 0) compare();
    }
}

INSTANTIATE_TEST_SUITE_P(, DrawnKeys, testing::Range(0, 12));

TEST(PartlyExpiredKeys, AreDroppedOnceThoughTheirPageHasGrownAndBeenCut) {
    Spill spill{{.page_bytes = 1024}};
    Keys keys;
    keys.use(spill);
    for (std::uint64_t key = 0; key < 22; ++key) {
        const Protocol protocol = key == 19 ? oldest_protocol : newest_protocol;
        keys.add_for_input("w/1", numbered_key(key), 7, "r", WallTime(key < 21 ? 0h : 10h), protocol);
    }
    keys.expire(WallTime(25h));
    keys.drop_replies(wire::Fixed64{hash64("w/1")}, /*tells_repeats=*/true);  // Its notices are longer.
    tidy_all(keys);
    keys.expire(WallTime(26h));
    EXPECT_EQ(keys.first_number(), 21);
    EXPECT_EQ(keys.checksum(), 0);
    EXPECT_FALSE(keys.has_any_of("w/1"));
}

class ManyKeys : public testing::Test {
protected:
    static constexpr std::uint64_t count = 200'000;

    static std::string process_of(std::uint64_t key) { return fmt::format("w/{}", key % 1000); }

    ManyKeys() {
        keys.use(spill);
        for (std::uint64_t key = 0; key < count; ++key) {
            keys.add_for_input(process_of(key), numbered_key(key), 7, key % 1000 == 0 ? "secret" : "", {},
                               newest_protocol);
        }
    }

    std::shared_ptr<HeapSpillFile> file = std::make_shared<HeapSpillFile>();
    Spill spill{{.file = file}};
    Keys keys;
};

TEST_F(ManyKeys, LieOnDiskAndGiveItBackWhenTheyExpire) {
    for (std::uint64_t key = 0; key < 2 * count; key += 97)
        ASSERT_EQ(keys.contains(process_of(key), numbered_key(key)), key < count);
    EXPECT_LT(keys.index_bytes(), 12 * count);
    EXPECT_GT(file->contents.size(), 39 * count);
    EXPECT_LT(file->contents.size(), 46 * count);
    keys.expire(WallTime(25h));
    EXPECT_EQ(keys.index_bytes() + file->contents.size(), 0);
}

TEST_F(ManyKeys, LeaveNoErasedReplyOnDiskOnceTheyAreTidied) {
    keys.drop_replies(wire::Fixed64{hash64(process_of(0))}, /*tells_repeats=*/true);
    ASSERT_NE(file->contents.find("secret"), std::string::npos);
    tidy_all(keys);
    spill.wipe_free_pages();
    EXPECT_EQ(file->contents.find("secret"), std::string::npos);
    EXPECT_TRUE(is_erased_reply(keys.reply(process_of(0), numbered_key(0).low)));
}

TEST_F(ManyKeys, AreAnsweredInAnyOrderWithoutTheDiskIfTheirRepliesWereDeferred) {
    constexpr std::uint64_t waiting = 30'000;
    for (std::uint64_t key = count; key < count + waiting; ++key)
        keys.add_for_input("w/1", numbered_key(key), 7, awaited_notice(), {}, newest_protocol);
    const auto key_at = [](std::uint64_t rank) { return numbered_key(count + rank * 7919 % waiting).low; };
    const std::string on_disk = file->contents;
    std::ranges::fill(file->contents, 0);  // Any read would fail its checksum.
    for (std::uint64_t rank = 0; rank < waiting; ++rank) {
        ASSERT_EQ(keys.reply("w/1", key_at(rank)), awaited_notice());
        keys.set_reply("w/1", key_at(rank), std::to_string(rank));
    }
    ASSERT_TRUE(std::exchange(file->contents, on_disk) == std::string(on_disk.size(), 0));
    keys.expire({});
    for (std::uint64_t rank = 0; rank < waiting; rank += 7)
        ASSERT_EQ(keys.reply("w/1", key_at(rank)), std::to_string(rank));
}

TEST_F(ManyKeys, TakeAboutHalfTheRoomInEachHalfOfASplit) {
    const std::uint64_t whole = keys.pages().bytes();
    Keys upper = keys.divide({all_points.to / 2, all_points.to});
    for (Keys* const half : {&keys, &upper}) {
        tidy_all(*half);
        EXPECT_LT(half->pages().bytes(), whole * 6 / 10);
    }
}

}  // namespace
}  // namespace tandem::runtime
