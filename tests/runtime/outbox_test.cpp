#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "protocol/parcel.hpp"
#include "runtime/limits.hpp"
#include "runtime/state/channels.hpp"

namespace tandem::runtime {
namespace {

void add_letters(Outbox& outbox, int count) {
    for (int nth = 0; nth < count; ++nth) {
        outbox.add(letter::Message{fmt::format("worker/{}", nth % 500), "worker/author", std::to_string(nth)});
    }
}

std::string unconfirmed_of(const Outbox& outbox) {
    Buffer sends;
    outbox.append_unconfirmed(sends);
    return std::string(sends.view());
}

TEST(Outbox, ABroadcastThatLagsIsChargedToItsAuthorUntilBothHalvesOfASplitHaveIt) {
    const Layout before(1);
    const Layout after(1, {{0, Point{1} << 31U}});
    Spill spill;
    Outbox outbox;
    outbox.add(letter::Broadcast{{}, "worker/author", letter::Points::of(all_points), "worker/", "news"});
    const SendNumber number = outbox.closing_number();
    outbox.close_entry({&before, limits::parcel_bytes}, nullptr);

    const std::int64_t once = outbox.confirm({number, {{0, number}}}, {}, spill).at("worker/author").bytes;
    EXPECT_GT(once, 0);
    EXPECT_EQ(outbox.readdress(before, after, spill, nullptr).at("worker/author").bytes, once);
    EXPECT_EQ(outbox.confirm({number, {{1, number}}}, {}, spill).at("worker/author").bytes, -once);
    EXPECT_EQ(outbox.confirm({number}, {}, spill).at("worker/author").bytes, -once);
}

TEST(Outbox, PacksOneParcelForEachShardWithItsLettersInOrder) {
    for (const std::uint32_t shards : {1U, 2U, 256U, 257U, 65'536U}) {
        for (const int count : {3, 2000}) {
            Outbox outbox;
            add_letters(outbox, count);
            Buffer sends;
            const Layout layout(shards);
            outbox.close_entry({&layout, limits::parcel_bytes}, &sends);

            std::vector<std::pair<ShardId, int>> letters;
            std::map<ShardId, int> parcels;
            for (wire::Reader frames(sends.view()); frames.varint(), frames.ok();) {
                const auto send = frames.get<output::Send>();
                EXPECT_EQ(++parcels[send.to], 1);
                for (wire::Reader parcel(Parcel::open(send.payload).letters); parcel.varint(), parcel.ok();) {
                    const auto letter = parcel.get<letter::Message>();
                    EXPECT_EQ(first_shard_of(letter.to, shards), send.to);
                    letters.emplace_back(send.to, std::stoi(std::string(letter.message)));
                }
            }
            EXPECT_EQ(std::ssize(letters), count);
            EXPECT_TRUE(std::ranges::is_sorted(letters)) << shards << " shards";
        }
    }
}

// Some entries need several parcels for a shard, one borrows numbers, and some confirmations leave a shard lagging.
TEST(Outbox, KeepsTheSameSendsWhetherItPacksAtOnceOrLate) {
    const Layout layout(3);
    const Packing packing{.layout = &layout, .parcel_bytes = 400};
    Outbox early;
    Outbox late;
    Spill spill;
    for (SendNumber entry = 1; const int count : {5, 0, 9, 60, 4, 7, 1500, 3, 0, 2, 6, 6, 8, 1, 5, 5, 5, 5}) {
        add_letters(early, count);
        add_letters(late, count);
        if (entry % 2 == 0) {
            event::Confirmed confirmed{.through = (entry - 2) * limits::send_numbers_per_entry};
            if (entry % 6 == 4) confirmed.lagging.push_back({1, confirmed.through - limits::send_numbers_per_entry});
            EXPECT_EQ(late.confirm(confirmed, {}, spill), early.confirm(confirmed, {}, spill));
        }
        early.close_and_pack_entry(packing);
        late.close_entry(packing, nullptr);
        EXPECT_EQ(unconfirmed_of(late), unconfirmed_of(early)) << "after entry " << entry;
        EXPECT_NE(unconfirmed_of(late), "");
        ++entry;
    }
}

}  // namespace
}  // namespace tandem::runtime
