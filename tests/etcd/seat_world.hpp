// Boxes that run the real logic of the seats against a model of etcd, a seeded network and a stand-in for the agent,
// which swaps the map all the time. It fails the test if two etcds take swaps, or if a founding forgets a map.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "base/box_ids.hpp"
#include "cluster/coordinator/changes.hpp"
#include "cluster/map/map_codec.hpp"
#include "io/etcd/seats.hpp"

namespace tandem::etcd {

using namespace std::chrono_literals;

struct ModelEtcd {
    std::vector<ListedMember> members;
    std::map<MemberId, BoxId> running;
    MemberId leader = 0;
    std::uint64_t term = 0;
    MapPtr stored;
};

class SeatWorld {
public:
    class Host : public SeatShell {
    public:
        Host(SeatWorld& world, BoxId self)
            : incarnation(++world.next_id_),
              seats({.self = self,
                     .incarnation = incarnation,
                     .first_map = world.first_map_,
                     .is_in_other_folder = world.copied.contains(self)},
                    *this),
              world_(world),
              self_(self) {}

        void send_frame(BoxId to, ByteView frame) override { world_.carry(self_, to, std::string(frame)); }
        void start_seat(const SeatStart& start) override {
            if (world_.full_disks.contains(self_)) {
                status_ = {.state = SeatState::starting};
                return;
            }
            founding = start.founding;
            member = start.first_map ? world_.found(start) : std::ranges::find(start.seats, self_, &Seat::box)->member;
            EXPECT_TRUE(world_.started_.insert(member).second) << "a seat started twice";
            world_.etcds_[founding].running[member] = self_;
            if (start.first_map) on_map(*start.first_map);
            status_ = {.state = SeatState::starting};
        }
        void stop_seat() override { world_.etcds_[founding].running.erase(std::exchange(member, 0)); }
        void take_step(const Step& step) override { step_ = step; }
        void use_roster(const Roster& /*roster*/) override {}
        [[nodiscard]] const MapPtr& newest() const override { return world_.disks_[self_]; }
        void on_map(ByteView bytes) override { take(decode_map(bytes)); }
        void fence(Founding floor) override { fence_ = floor; }
        void note(std::string_view /*line*/) override {}

        void take(const MapPtr& map) {
            if (map->founding >= fence_ && map->version > age_of(newest()).version) world_.disks_[self_] = map;
        }
        [[nodiscard]] MemberId last_leader() const { return status_.leader; }
        void turn() {
            SeatStatus status = world_.status_of(self_);
            if (status_.state == SeatState::starting && member == 0 && world_.full_disks.contains(self_))
                status.trouble = "full";
            if (status != status_) seats.on_seat_status(status_ = status, world_.now_);
            if (const auto step = std::exchange(step_, std::nullopt)) {
                seats.on_members(world_.apply(self_, *step), world_.now_);
            }
            seats.tick(world_.now_);
        }

        std::uint64_t incarnation;
        Seats seats;
        Founding founding = 0;
        MemberId member = 0;

    private:
        SeatWorld& world_;
        BoxId self_;
        Founding fence_ = 0;
        SeatStatus status_;
        std::optional<Step> step_;
    };

    explicit SeatWorld(std::size_t boxes, std::uint64_t seed = 1) : random_(seed), disks_(boxes), hosts_(boxes) {
        std::vector<Box> founders;
        for (const BoxId box : box_ids(boxes)) {
            founders.push_back(
                {.name = "b" + std::to_string(box), .address = "10.0.0." + std::to_string(box), .port = 1});
        }
        first_map_ = first_map(founders, 1, 1, "");
        for (const BoxId box : box_ids(boxes)) start(box);
    }

    void start(BoxId box) {
        if (!hosts_[box]) hosts_[box] = std::make_unique<Host>(*this, box);
    }
    void kill(BoxId box) {
        if (hosts_[box]) hosts_[box]->stop_seat();
        hosts_[box].reset();
    }
    void replace_disk(BoxId box, MapPtr map) {
        kill(box);
        disks_[box] = std::move(map);
    }
    void run_for(Duration length) {
        for (const Instant end = now_ + length; now_ < end; now_ += 10ms) step();
    }
    void recover(BoxId through, const std::vector<BoxId>& gone) {
        for (int reminder = 0; reminder < 10; ++reminder) {
            hosts_[through]->seats.name_gone(gone, now_);
            run_for(200ms);
        }
    }

    // The boxes whose seats vote in the latest etcd, if it has a leader.
    std::vector<BoxId> voters() {
        std::vector<BoxId> boxes;
        ModelEtcd& etcd = etcds_[latest_];
        for (const ListedMember& listed : etcd.members) {
            if (etcd.leader == 0 || listed.learner) continue;
            boxes.push_back(etcd.running.contains(listed.member) ? etcd.running[listed.member] : dead_seat);
        }
        std::ranges::sort(boxes);
        return boxes;
    }
    [[nodiscard]] Founding latest_founding() const { return latest_; }
    [[nodiscard]] bool has_quorum(BoxId box) const { return hosts_[box]->seats.has_quorum(now_); }
    [[nodiscard]] const MapPtr& disk(BoxId box) const { return disks_[box]; }
    [[nodiscard]] Host& host(BoxId box) const { return *hosts_[box]; }
    std::size_t draw(std::size_t limit) { return random_() % limit; }

    static constexpr BoxId dead_seat = 999;
    std::set<BoxId> cut_off;   // These reach each other, and no other box.
    std::set<BoxId> bridging;  // Except these, which reach both sides.
    std::set<BoxId> draining;
    std::set<BoxId> on_probation;  // These stay down, though they answer.
    std::set<BoxId> set_aside;
    std::set<BoxId> copied;      // These start from copies of their folders.
    std::set<BoxId> full_disks;  // Their seats fail to start.
    std::map<BoxId, std::string> zones;
    bool promotes = true;
    std::size_t loss_percent = 0;

private:
    struct Packet {
        Instant due;
        std::string bytes;
    };

    [[nodiscard]] bool linked(BoxId one, BoxId other) const {
        return cut_off.contains(one) == cut_off.contains(other) || bridging.contains(one) || bridging.contains(other);
    }

    void carry(BoxId from, BoxId to, std::string bytes) {
        if (!linked(from, to) || draw(100) < loss_percent) return;
        const Duration delay = 10ms * (draw(20) == 0 ? draw(3 * loss_percent + 1) : 0);
        links_[{from, to}].push_back({.due = now_ + delay, .bytes = std::move(bytes)});
    }

    void step() {
        for (auto& [ends, packets] : links_) {
            for (std::size_t left = packets.size(); left > 0 && packets.front().due <= now_; --left) {
                const std::string bytes = std::move(packets.front().bytes);
                packets.pop_front();
                if (hosts_[ends.second]) hosts_[ends.second]->seats.on_frame(ends.first, bytes, now_);
            }
        }
        for (auto& [founding, etcd] : etcds_) elect(etcd);
        for (const auto& host : hosts_) {
            if (host) host->turn();
        }
        const auto one = static_cast<BoxId>(draw(hosts_.size()));
        const auto other = static_cast<BoxId>(draw(hosts_.size()));
        if (!hosts_[one] || !disks_[one]) return;
        if (draw(4) == 0) swap(one);
        if (hosts_[other] && linked(one, other)) hosts_[other]->take(disks_[one]);
    }

    [[nodiscard]] bool reaches_quorum(const ModelEtcd& etcd, MemberId member) const {
        const auto listed = std::ranges::find(etcd.members, member, &ListedMember::member);
        if (listed == etcd.members.end() || listed->learner || !etcd.running.contains(member)) return false;
        const auto reached = std::ranges::count_if(etcd.members, [&](const ListedMember& other) {
            return !other.learner && etcd.running.contains(other.member) &&
                   linked(etcd.running.at(member), etcd.running.at(other.member));
        });
        return 2 * reached > std::ranges::count(etcd.members, false, &ListedMember::learner);
    }

    void elect(ModelEtcd& etcd) {
        if (reaches_quorum(etcd, etcd.leader) || etcd.members.empty()) return;
        const MemberId candidate = etcd.members[draw(etcd.members.size())].member;
        etcd.leader = draw(8) == 0 && reaches_quorum(etcd, candidate) ? candidate : 0;
        if (etcd.leader != 0) ++etcd.term;
    }

    [[nodiscard]] bool reaches_leader(BoxId box, const ModelEtcd& etcd) const {
        return reaches_quorum(etcd, etcd.leader) && linked(box, etcd.running.at(etcd.leader));
    }

    SeatStatus status_of(BoxId box) {
        const Host& host = *hosts_[box];
        if (host.member == 0) return {};
        const ModelEtcd& etcd = etcds_[host.founding];
        // A learner does not campaign, so it never forgets its leader.
        const auto listed = std::ranges::find(etcd.members, host.member, &ListedMember::member);
        const MemberId remembered = listed != etcd.members.end() && listed->learner ? host.last_leader() : 0;
        return {SeatState::serving, host.member, reaches_leader(box, etcd) ? etcd.leader : remembered, etcd.term};
    }

    std::optional<std::vector<ListedMember>> apply(BoxId box, const Step& step) {
        ModelEtcd& etcd = etcds_[hosts_[box]->founding];
        if (hosts_[box]->member == 0 || !reaches_leader(box, etcd)) return std::nullopt;
        const auto target = std::ranges::find(etcd.members, step.seat.member, &ListedMember::member);
        if (step.kind == Step::Kind::add_learner) {
            etcd.members.push_back({++next_id_, peer_url(step.seat.box), true});
        } else if (target != etcd.members.end() && step.kind == Step::Kind::remove) {
            etcd.members.erase(target);
        } else if (target != etcd.members.end() && step.kind == Step::Kind::promote) {
            target->learner = !promotes || !etcd.running.contains(target->member);
        } else if (step.kind == Step::Kind::hand_over) {
            etcd.leader = step.seat.member;
            ++etcd.term;
        }
        return draw(100) < loss_percent ? std::nullopt : std::optional(etcd.members);
    }

    MemberId found(const SeatStart& start) {
        const MapPtr map = decode_map(*start.first_map);
        for (const BoxId box : box_ids(disks_.size())) {
            if (!disks_[box] || map->boxes[box].state == BoxState::removed) continue;
            EXPECT_GT(map->version, disks_[box]->version);
            EXPECT_GE(map->proposal, disks_[box]->proposal) << "the founding forgets a map that b" << box << " has";
        }
        latest_ = start.founding;
        etcds_[latest_] = {.members = {{++next_id_, peer_url(start.seats[0].box)}}, .stored = map};
        etcds_[latest_].leader = next_id_;
        return next_id_;
    }

    // Proposals are numbered in the order of the swaps, so that a founding shows which map it came from.
    void swap(BoxId box) {
        const Founding founding = hosts_[box]->seats.roster().founding;
        ModelEtcd& etcd = etcds_[founding];
        if (!reaches_leader(box, etcd)) return;
        EXPECT_EQ(founding, latest_) << "an earlier etcd still takes swaps";
        Map map = *etcd.stored;
        ++map.version;
        map.proposal = ++next_id_;
        for (const BoxId id : box_ids(map.boxes.size())) {
            BoxState& state = map.boxes[id].state;
            if (state == BoxState::removed) continue;
            const BoxState serving = draining.contains(id) ? BoxState::draining : BoxState::up;
            state = hosts_[id] && linked(box, id) && !on_probation.contains(id) ? serving : BoxState::down;
            if (set_aside.contains(id)) state = BoxState::down;
            map.boxes[id].zone = zones[id];
            if (state == serving) map.boxes[id].incarnation = hosts_[id]->incarnation;
        }
        etcd.stored = std::make_shared<const Map>(std::move(map));
        hosts_[box]->take(etcd.stored);
    }

    std::mt19937_64 random_;
    Instant now_{1h};
    std::uint64_t next_id_ = 0;
    Map first_map_;
    std::vector<MapPtr> disks_;
    std::vector<std::unique_ptr<Host>> hosts_;
    std::map<std::pair<BoxId, BoxId>, std::deque<Packet>> links_;
    std::map<Founding, ModelEtcd> etcds_;
    std::set<MemberId> started_;
    Founding latest_ = 0;
};

}  // namespace tandem::etcd
