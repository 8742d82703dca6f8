// The real logic of the seats on five boxes, beside a model of an etcd that the operator runs and may restore.
#include <gtest/gtest.h>

#include <deque>

#include "base/box_ids.hpp"
#include "cluster/coordinator/changes.hpp"
#include "cluster/map/map_codec.hpp"
#include "io/etcd/seats.hpp"
#include "support/known_bug.hpp"

namespace tandem::etcd {
namespace {

using namespace std::chrono_literals;

class RestorableEtcd : public testing::Test {
protected:
    static constexpr BoxId box_count = 5;

    struct Host : SeatShell {
        Host(RestorableEtcd& test, BoxId id)
            : world(test),
              self(id),
              incarnation(++world.incarnations),
              seats({.self = id, .incarnation = incarnation, .first_map = world.first, .site_etcd = true}, *this) {}

        void send_frame(BoxId to, ByteView frame) override { world.packets.emplace_back(self, to, frame); }
        void start_seat(const SeatStart& start) override { founding = decode_map(*start.first_map); }
        void stop_seat() override {}
        void take_step(const Step& /*step*/) override {}
        void use_roster(const Roster& /*roster*/) override {}
        [[nodiscard]] const MapPtr& newest() const override { return world.disks.at(self); }
        void on_map(ByteView bytes) override { take(decode_map(bytes)); }
        void fence(Founding floor) override { fenced_below = floor; }
        void note(std::string_view /*line*/) override {}

        void take(const MapPtr& map) const {
            if (map && map->founding >= fenced_below && map->version > age_of(newest()).version)
                world.disks.at(self) = map;
        }

        RestorableEtcd& world;
        BoxId self;
        std::uint64_t incarnation;
        Seats seats;
        MapPtr founding;
        Founding fenced_below = 0;
    };

    RestorableEtcd() {
        start({0, 1, 2, 3, 4});
        EXPECT_TRUE(records_all());
    }

    void start(std::initializer_list<BoxId> boxes) {
        for (const BoxId box : boxes) hosts.try_emplace(box, *this, box);
        run_for(3s);
    }
    void kill(std::initializer_list<BoxId> boxes) {
        for (const BoxId box : boxes) hosts.erase(box);
        run_for(1s);
    }
    void run_for(Duration length) {
        for (const Instant end = now + length; now < end; now += 10ms) step();
    }
    [[nodiscard]] bool records_all() const {
        return stored && std::ranges::all_of(hosts, [&](const auto& host) {
                   const Box& box = stored->boxes[host.first];
                   return box.serves() && box.incarnation == host.second.incarnation;
               });
    }
    // Two boxes miss a change, and etcd's backup is as old as their maps.
    void lose_two_and_revoke() {
        backup = stored;
        hosts.erase(3);
        hosts.erase(4);
        wanted_revocations = 1;
        run_for(1s);
        ASSERT_EQ(stored->since_10().tokens_revoked, 1);
    }

    void step() {
        for (const auto& [from, to, bytes] : std::exchange(packets, {})) {
            if (hosts.contains(to) && is_linked(from, to)) hosts.at(to).seats.on_frame(from, bytes, now);
        }
        for (auto& [box, host] : hosts) {
            if (host.founding && reaches_etcd(box)) {
                host.take(stored = std::exchange(host.founding, nullptr));
                host.seats.on_seat_status({}, now);
            }
            if (now.time_since_epoch() % 500ms == 0ms && reaches_etcd(box))
                host.seats.on_reading({age_of(host.newest()).version, age_of(stored).version}, now);
            host.seats.tick(now);
            for (const auto& [other, its_host] : hosts) {
                if (is_linked(box, other)) host.take(its_host.newest());
            }
        }
        coordinate();
    }

    // The first box that reaches a majority records who runs, as a coordinator would.
    void coordinate() {
        const auto reaches_most = [&](BoxId box) {
            return std::ranges::count_if(box_ids(box_count), [&](BoxId other) {
                       return hosts.contains(other) && is_linked(box, other);
                   }) > box_count / 2;
        };
        const auto found = std::ranges::find_if(hosts, [&](const auto& host) { return reaches_most(host.first); });
        if (found == hosts.end() || !found->second.newest()) return;
        Host& host = found->second;
        Map next = *host.newest();
        for (const BoxId box : box_ids(box_count)) {
            const bool runs = hosts.contains(box) && is_linked(host.self, box);
            next.boxes[box].state = runs ? BoxState::up : BoxState::down;
            if (runs) next.boxes[box].incarnation = hosts.at(box).incarnation;
        }
        next.since_10().tokens_revoked += wanted_revocations;
        if (next == *host.newest() || !host.seats.permit_swap(now) || !reaches_etcd(host.self)) return;
        if (age_of(stored).version != next.version++) return;
        wanted_revocations = 0;
        host.take(stored = std::make_shared<const Map>(std::move(next)));
    }

    [[nodiscard]] bool is_linked(BoxId one, BoxId other) const {
        return cut_off.contains(one) == cut_off.contains(other);
    }
    [[nodiscard]] bool reaches_etcd(BoxId box) const { return !without_etcd.contains(box); }

    Map first = first_map(std::vector<Box>(box_count), 1, 1, "");
    std::array<MapPtr, box_count> disks;
    std::map<BoxId, Host> hosts;
    std::deque<std::tuple<BoxId, BoxId, std::string>> packets;
    std::set<BoxId> cut_off;
    std::set<BoxId> without_etcd;
    MapPtr stored;
    MapPtr backup;
    std::uint64_t wanted_revocations = 0;
    std::uint64_t incarnations = 0;
    Instant now{1h};
};

TEST_F(RestorableEtcd, AfterABlackoutOldDisksAndItsBackupWaitForTheOtherBoxes) {
    lose_two_and_revoke();
    hosts.clear();
    stored = backup;
    disks[2] = nullptr;
    start({2, 3, 4});
    EXPECT_EQ(stored, backup);
    EXPECT_FALSE(hosts.at(3).seats.has_quorum(now));
    start({0, 1});
    EXPECT_TRUE(records_all());
    EXPECT_EQ(stored->since_10().tokens_revoked, 1);
}

TEST_F(RestorableEtcd, BoxesThatRanOnWhileCutOffDoNotVouchForItsBackup) {
    for (const bool read_it : {false, true}) {
        backup = stored;
        cut_off = {3, 4};
        if (!read_it) without_etcd = cut_off;
        wanted_revocations = 1;
        run_for(3s);
        kill({0, 1, 2});
        stored = backup;
        disks[2] = nullptr;
        without_etcd = cut_off = {};
        start({2});
        EXPECT_EQ(stored, backup) << read_it;
        start({0, 1});
        EXPECT_TRUE(records_all());
    }
    EXPECT_EQ(stored->since_10().tokens_revoked, 2);
}

TEST_F(RestorableEtcd, TakesARestartBesideTwoDeadBoxes) {
    kill({3, 4});
    kill({0});
    start({0});
    EXPECT_TRUE(records_all());
    EXPECT_EQ(stored->founding, 1);
}

TEST_F(RestorableEtcd, IsTrustedAgainAfterAnOutageInWhichTheFirstBoxDied) {
    without_etcd = {0, 1, 2, 3, 4};
    kill({0, 1});
    run_for(10s);
    without_etcd = {};
    run_for(3s);
    EXPECT_FALSE(stored->boxes[0].serves());
    for (const auto& [box, host] : hosts) EXPECT_TRUE(host.seats.has_quorum(now)) << box;
}

TEST_F(RestorableEtcd, IsFoundedAfterABlackoutThoughOneBoxCannotReachIt) {
    hosts.clear();
    without_etcd = {0};
    start({0, 1, 2, 3, 4});
    EXPECT_EQ(stored->founding, 2);
}

// The four that run in the end cannot tell this story from the next, in which they should not wait.
TEST_F(RestorableEtcd, AMapFromBehindACutOutlastsItsBackupAndTwoOldDisks) {
    kill({4});
    backup = stored;
    const auto images = disks;
    without_etcd = cut_off = {0, 1};
    wanted_revocations = 1;
    start({4});
    ASSERT_EQ(disks[4]->since_10().tokens_revoked, 1);
    kill({2, 3, 4});
    stored = backup;
    for (const BoxId box : {2, 3}) disks[box] = images[box];
    without_etcd = {0, 1, 2, 3};
    cut_off = {};
    start({2, 3});
    without_etcd = {};
    run_for(20s);
    start({4});
    EXPECT_TRUE(records_all());
    EXPECT_EQ(stored->since_10().tokens_revoked, 1);
}

using KnownBugOperatorsEtcd = RestorableEtcd;

TEST_F(KnownBugOperatorsEtcd, TwoRestartsInItsOutageNeedNoDeadBox) {
    kill({4});
    without_etcd = {0, 1, 2, 3};
    kill({2, 3});
    start({2, 3});
    without_etcd = {};
    run_for(20s);
    KNOWN_BUG(EXPECT_TRUE(records_all()));
}

TEST(MapOfAnotherOrigin, IsForeignWhateverItsVersion) {
    const Map own{.version = 5, .origin = 1};
    EXPECT_TRUE((Map{.version = 9, .origin = 2}.is_foreign_to(0, &own)));
    EXPECT_FALSE((Map{.version = 9, .origin = 1}.is_foreign_to(0, &own)));
    EXPECT_FALSE((Map{.version = 9, .origin = 2}.is_foreign_to(0, nullptr)));
}

}  // namespace
}  // namespace tandem::etcd
