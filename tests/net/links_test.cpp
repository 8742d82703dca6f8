#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <thread>

#include "base/os/worker.hpp"
#include "io/net/connection.hpp"
#include "net/link_fixture.hpp"

namespace tandem::net {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class LinksTest : public LinkFixture {
protected:
    void expect_turned_away(const BoxConfig& stranger) {
        Station& member = start(0);
        Station& outsider = start(stranger);
        outsider.send({0, 0}, "let me in");
        ASSERT_TRUE(run_until([&] { return !outsider.faults.empty(); }));
        member.send({1, 0}, "secret");
        ASSERT_TRUE(run_until([&] { return !member.faults.empty(); }));
        EXPECT_THAT(outsider.faults, ElementsAre(LinkFault::unreachable));
        EXPECT_THAT(member.packets, IsEmpty());
        EXPECT_THAT(outsider.packets, IsEmpty());
    }
};

TEST_F(LinksTest, PacketsOfEverySizeArriveWholeAndInOrder) {
    Station& sender = start(0);
    Station& receiver = start(1);
    std::mt19937 random(1);
    std::vector<std::string> sent;
    for (int round = 0; round < 2; ++round) {  // While dialling, then on the open link.
        for (const std::size_t size : {1, 100, 16'375, 16'376, 16'377, 40'000, 3, 5'000'000, 7}) {
            for (char& byte : sent.emplace_back(size, ' ')) byte = static_cast<char>(random());
            sender.send({1, 0}, sent.back());
        }
        ASSERT_TRUE(run_until([&] { return receiver.packets.size() == sent.size(); }));
    }
    EXPECT_TRUE(receiver.packets == sent);
    EXPECT_THAT(receiver.senders, Each(Endpoint{0, 0}));
    EXPECT_EQ(sender.links.backlog({1, 0}), 0);
    EXPECT_EQ(sender.links.counters().bytes_sent, receiver.links.counters().bytes_received);
}

TEST_F(LinksTest, EachOutboxIsPackedOnceWhicheverThreadDoesIt) {
    Station& sender = start(0);
    const std::vector<Station*> receivers{&start(1), &add_to_last_box(Service::log, 1)};
    os::Worker helper("helper");
    const auto halve = [](Endpoint /*to*/, ByteView outbox) {
        thread_local std::string packet;
        return ByteView(packet = outbox.substr(outbox.size() / 2));
    };
    sender.links.pack_with(halve, [&](const auto& job) { helper.post([job] { job->run(); }); });
    std::vector<std::string> halves;
    for (std::size_t round = 0; round < 20; ++round) {
        halves.emplace_back(round % 2 == 0 ? 100'000 : 100, static_cast<char>('a' + round));
        for (const LaneId lane : {0, 1}) sender.links.outbox({1, lane}).append(halves.back() + halves.back());
        sender.links.flush();
    }
    for (const Station* receiver : receivers) {
        ASSERT_TRUE(run_until([&] { return receiver->packets.size() == halves.size(); }));
        EXPECT_TRUE(receiver->packets == halves);
    }
}

TEST_F(LinksTest, TheLargestPacketPassesAndALargerOneIsReported) {
    Station& sender = start(0);
    Station& receiver = start(1);
    sender.send({1, 0}, std::string(max_packet_bytes + 1, 'x'));
    sender.send({1, 0}, std::string(max_packet_bytes, 'y'));
    ASSERT_TRUE(run_until([&] { return !receiver.packets.empty(); }));
    EXPECT_EQ(receiver.packets[0].size(), max_packet_bytes);
    EXPECT_THAT(sender.faults, ElementsAre(LinkFault::overflowed));
}

TEST_F(LinksTest, MoreThanTheLargestPacketInOneTurnGoesAsSeveral) {
    Station& sender = start(0);
    Station& receiver = start(1);
    const std::string frame(max_packet_bytes / 16, 'x');
    for (int frames = 0; frames < 17; ++frames) sender.links.outbox({1, 0}).append(frame);
    sender.links.flush();
    EXPECT_TRUE(sender.links.is_congested({1, 0}));
    ASSERT_TRUE(run_until([&] { return receiver.links.counters().bytes_received >= 17 * frame.size(); }));
    for (const std::string& packet : receiver.packets) EXPECT_EQ(packet.size() % frame.size(), 0);
    EXPECT_FALSE(sender.links.is_congested({1, 0}));
}

TEST_F(LinksTest, ServicesAndLanesAreKeptApart) {
    Station& log = start(0);
    Station& own_other_lane = add_to_last_box(Service::log, 1);
    Station& bulk = add_to_last_box(Service::bulk, 0);
    const std::vector<Station*> receivers{&log, &own_other_lane, &start(1), &add_to_last_box(Service::log, 1),
                                          &add_to_last_box(Service::bulk, 0)};
    log.send({0, 0}, "0");
    log.send({0, 1}, "1");
    log.send({1, 0}, "2");
    log.send({1, 1}, "3");
    bulk.send({1, 0}, "4");
    for (std::size_t i = 0; i < receivers.size(); ++i) {
        ASSERT_TRUE(run_until([&] { return !receivers[i]->packets.empty(); }));
        EXPECT_THAT(receivers[i]->packets, ElementsAre(std::to_string(i)));
    }
}

TEST_F(LinksTest, PacketsForAnotherLaneOfTheBoxAreBoundedToo) {
    Station& sender = start(config_of(0), 1000);
    sender.send({0, 1}, "early");
    ASSERT_TRUE(run_until([&] { return !sender.faults.empty(); }));
    Station& receiver = add_to_last_box(Service::log, 1);
    const std::string large(600, 'x');
    for (const std::string& packet : {large, large, std::string("dropped")}) sender.send({0, 1}, packet);
    ASSERT_TRUE(run_until([&] { return receiver.packets.size() == 2 && sender.faults.size() == 2; }));
    sender.send({0, 1}, "later");
    ASSERT_TRUE(run_until([&] { return receiver.packets.size() == 3; }));
    EXPECT_THAT(receiver.packets, ElementsAre(large, large, "later"));
    EXPECT_THAT(sender.faults, ElementsAre(LinkFault::unreachable, LinkFault::overflowed));
    EXPECT_EQ(sender.links.counters().bytes_sent, 0);
}

TEST_F(LinksTest, CallsThatCrossLoseNothing) {
    for (int round = 0; round < 200; ++round) {
        boxes.clear();
        Station& low = start(0);
        Station& high = start(1);
        (round % 2 == 0 ? low : high).send({static_cast<BoxId>(1 - round % 2), 0}, "first");
        std::this_thread::sleep_for(std::chrono::microseconds(round * 15));
        (round % 2 == 0 ? high : low).send({static_cast<BoxId>(round % 2), 0}, "first");
        ASSERT_TRUE(run_until([&] { return low.packets.size() + high.packets.size() == 2; }));
        low.send({1, 0}, "second");
        high.send({0, 0}, "second");
        ASSERT_TRUE(run_until([&] { return low.packets.size() + high.packets.size() == 4; }));
        ASSERT_EQ(low.faults.size() + high.faults.size(), 0) << "round " << round;
    }
}

TEST_F(LinksTest, ADeadPeerIsReportedAndReachedAgainWhenItReturns) {
    Station& survivor = start(0);
    start(1).send({0, 0}, "hello");
    ASSERT_TRUE(run_until([&] { return !survivor.packets.empty(); }));
    boxes.pop_back();
    ASSERT_TRUE(run_until([&] { return !survivor.faults.empty(); }));
    survivor.send({1, 0}, "lost");
    ASSERT_TRUE(run_until([&] { return survivor.faults.size() == 2; }));
    EXPECT_THAT(survivor.faults, ElementsAre(LinkFault::broke, LinkFault::refused));

    Station& returned = start(1);
    survivor.send({1, 0}, "welcome back");
    ASSERT_TRUE(run_until([&] { return !returned.packets.empty(); }));
    EXPECT_THAT(returned.packets, ElementsAre("welcome back"));
}

TEST_F(LinksTest, APeerThatStopsReadingCostsBoundedMemoryAndThenItsConnection) {
    const std::string packet(1'000'000, 'x');
    Station& sender = start(config_of(0), packet.size());
    Station& receiver = start(1);
    receiver.paused = true;
    ASSERT_TRUE(run_until([&] {
        sender.send({1, 0}, packet);
        EXPECT_LT(sender.links.backlog({1, 0}), 3 * packet.size());
        return std::ranges::count(sender.faults, LinkFault::broke) > 0;
    }));
    EXPECT_EQ(sender.faults.front(), LinkFault::overflowed);

    receiver.paused = false;
    ASSERT_TRUE(run_until([&] {
        sender.send({1, 0}, "again");
        return !receiver.packets.empty() && receiver.packets.back() == "again";
    }));
    EXPECT_THAT(receiver.faults, testing::Contains(testing::AnyOf(LinkFault::broke, LinkFault::replaced)));
}

TEST_F(LinksTest, ABoxAddedLaterIsReachedOnceItsAddressIsKnown) {
    Station& old = start(0);
    BoxConfig config = config_of(3);
    config.boxes.push_back(address_of(3));
    Station& added = start(config);
    old.send({3, 0}, "too early");
    ASSERT_TRUE(run_until([&] { return !old.faults.empty(); }));
    boxes.front().listener.set_address(3, address_of(3));
    old.send({3, 0}, "now");
    ASSERT_TRUE(run_until([&] { return !added.packets.empty(); }));
    EXPECT_THAT(added.packets, ElementsAre("now"));
}

TEST_F(LinksTest, AnotherAuthorityIsTurnedAway) {
    BoxConfig stranger = config_of(1);
    stranger.keys = issue_keys(make_authority(), address_of(1), 1);
    stranger.keys.ca = authority.certificate;
    expect_turned_away(stranger);
}

TEST_F(LinksTest, AnotherClusterIsTurnedAway) {
    BoxConfig stranger = config_of(1);
    ++stranger.cluster_id;
    expect_turned_away(stranger);
}

TEST_F(LinksTest, AnotherLaneCountIsTurnedAway) {
    BoxConfig stranger = config_of(1);
    ++stranger.lanes;
    expect_turned_away(stranger);
}

TEST_F(LinksTest, ATakenPortOrBadKeysAreNamed) {
    start(0);
    EXPECT_THAT([&] { start(0); }, ThrowsMessage<std::runtime_error>(HasSubstr(":14001")));
    BoxConfig config = config_of(1);
    config.keys.private_key = config_of(2).keys.private_key;
    EXPECT_THAT([&] { start(config); }, ThrowsMessage<std::runtime_error>(HasSubstr("keys")));
}

TEST_F(LinksTest, ABoxCannotPassForAnother) {
    BoxConfig mistaken = config_of(1);
    mistaken.keys = config_of(2).keys;
    expect_turned_away(mistaken);
}

TEST_F(LinksTest, ABoxThatIsShutOutIsHeardOnlyByControl) {
    Station& log = start(0);
    Station& control = add_to_last_box(Service::control, 0);
    Listener& listener = boxes.back().listener;
    Station& gone_log = start(1);
    Station& gone_control = add_to_last_box(Service::control, 0);
    gone_log.send({0, 0}, "before");
    ASSERT_TRUE(run_until([&] { return !log.packets.empty(); }));

    listener.shut_out(1, true);
    gone_log.send({0, 0}, "after");
    gone_control.send({0, 0}, "hello");
    ASSERT_TRUE(run_until([&] { return !control.packets.empty(); }));
    turn();
    EXPECT_THAT(log.packets, ElementsAre("before"));
}

TEST_F(LinksTest, NoPacketIsLostWhenTheKeyChanges) {
    Station& one = start(0);
    Station& other = start(1);
    constexpr std::size_t count = 3 * RecordWriter::records_per_key;
    for (std::size_t sent = 0; sent < count;) {
        for (int burst = 0; burst < 1024; ++burst, ++sent) {
            one.send({1, 0}, "there");
            other.send({0, 0}, "back");
        }
        ASSERT_TRUE(run_until([&] { return one.packets.size() == sent && other.packets.size() == sent; }));
    }
    EXPECT_THAT(one.faults, testing::IsEmpty());
    EXPECT_THAT(other.faults, testing::IsEmpty());
}

}  // namespace
}  // namespace tandem::net
