// Messages that come faster than a primary's node runs them.
#include <gtest/gtest.h>

#include "protocol/parcel.hpp"
#include "replication/log/letter_window.hpp"
#include "replication/stepped_shard.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// How many of the letters that are offered in each step of 20 ms pass in the last one.
std::uint64_t passed_in_a_step(LetterWindow& window, std::uint64_t offered, Instant& now, LogIndex& index) {
    std::uint64_t passed = 0;
    for (int step = 0; step < 30; ++step) {
        index = index + 1;
        for (passed = 0; passed < offered && window.has_room(100, now); ++passed) window.on_logged(index, 1);
        window.on_executed(index, now += 20ms);
    }
    return passed;
}

TEST(LetterWindow, OpensAsFarAsTheNodeHasLatelyRunAndClosesWhenItRests) {
    LetterWindow window;
    Instant now{1s};
    LogIndex index{};
    EXPECT_EQ(passed_in_a_step(window, 1000, now, index), 1000);
    window.on_logged(index + 1, 100);
    EXPECT_TRUE(window.has_room(100, now));
    EXPECT_FALSE(window.has_room(100, now + 1s));
    window.on_logged(index + 1, 5000);
    EXPECT_FALSE(window.has_room(100, now));
}

TEST(LetterWindow, OpensThoughItsLaneIsLateUnlessTheLettersAreDear) {
    for (const auto& [each, expected] : {std::pair(1us, 5000), std::pair(500us, 200)}) {
        LetterWindow window;
        Instant now{1s};
        int passed = 0;
        for (LogIndex index{1}; index < LogIndex{20}; index = index + 1) {
            for (passed = 0; passed < 5000 && window.has_room(100, now); ++passed) window.on_logged(index, 1);
            window.on_executed(index, now += 250ms, passed * each);
        }
        EXPECT_EQ(passed, expected);
    }
}

TEST(Backlog, AProbeDoesNotHaveMessagesSentAgainThatOnlyWait) {
    constexpr BoxId sender = 4;
    stepped::Shard shard;
    shard.add_unplaced_shard();
    const auto send = [&](const auto& frame) {
        Buffer packet;
        wire::put_frame<peer::Any>(packet, frame);
        shard.boxes[0].inbox.emplace_back(sender, packet.view());
    };
    Buffer parcel;
    Parcel::put_head(parcel, Tuning{}.window_letters);
    send(peer::Leads{1, term_of(Epoch{1}, 1, sender), true});
    send(peer::Message{1, 0, 1, 0, parcel.view()});
    send(peer::Message{1, 0, 2, 1, parcel.view()});
    send(peer::ChannelProbe{1, 0, 2, Instant{1s}});
    send(peer::ChannelProbe{1, 0, 3, Instant{2s}});  // The third was really lost.

    shard.boxes[sender].lane_is_busy = true;
    shard.run(100);
    std::vector<Instant> resends;
    for (const auto& [from, packet] : shard.boxes[sender].inbox) {
        wire::for_each_frame<peer::Any>(
            packet,
            wire::Overloaded{[&](const peer::Resend& resend) { resends.push_back(resend.stamp); }, [](const auto&) {}});
    }
    EXPECT_EQ(resends, std::vector{Instant{2s}});
}

}  // namespace
}  // namespace tandem
