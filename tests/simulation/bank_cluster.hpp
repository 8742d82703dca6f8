// A simulated cluster of which a test takes cuts, and into which it restores them.
#pragma once

#include "backup/books.hpp"
#include "gateway/dispatch/cut_taker.hpp"
#include "protocol/cut_items.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {

using Kind = CutContents::Kind;
using Streams = std::vector<std::string>;

constexpr std::uint32_t accounts = 40;

inline Options bank_options(BoxId boxes, std::uint32_t shards, std::uint64_t seed) {
    static const std::shared_ptr<const Module> module = Module::linked(&module_entry<&bank::define>);
    return {.seed = seed, .boxes = boxes, .shards = shards, .module = module};
}

// Box 0 takes the cuts and never fails.
struct Bank {
    explicit Bank(const Options& options) : cluster(options), client(cluster.add_client("teller")) { settle(); }
    Bank(const Bank&) = delete;
    Bank& operator=(const Bank&) = delete;
    ~Bank() { EXPECT_THAT(cluster.problems(), testing::IsEmpty()); }

    void settle() {
        cluster.end_faults();
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }, 300s));
    }

    void tell_all(Client& by, const auto& message) {
        for (std::uint32_t number = 0; number < accounts; ++number)
            by.send(bank::account_name(number), encode_message(message));
        await(by);
    }
    void await(const Client& by) {
        EXPECT_TRUE(cluster.run_until([&] { return by.unanswered() == 0; }));
    }

    template <class Expected>
    bool is_answered(ShardId shard, const request::Any& request) {
        bool is_expected = false;
        client.call(shard, request,
                    [&](const answer::Any& answer) { is_expected = std::holds_alternative<Expected>(answer); });
        await(client);
        return is_expected;
    }
    bool all_take(RestoreStep step) {
        bool all = true;
        for (ShardId shard = 0; shard < cluster.map().shard_count(); ++shard) {
            all &= is_answered<answer::Restoring>(shard, request::Restore{step});
        }
        return all;
    }

    std::optional<gateway::TakenCut> take(Kind kind) {
        const CutId id{++cuts << 8U};
        std::optional<gateway::TakenCut> taken;
        GatewayThread& thread = cluster.host(0)->lane(0).gateway();
        thread.post(cluster.world().now(),
                    [&] { gateway::take_cut(thread.dispatcher(), id, {kind}, [&](const auto& cut) { taken = cut; }); });
        EXPECT_TRUE(cluster.run_until([&] { return taken.has_value(); }));
        return taken && taken->problem.empty() ? taken : std::nullopt;
    }

    // As if the gateway's word reached this shard long before the others.
    bank::Books scan_that_begins_early_at(ShardId early) {
        const CutId next{(cuts + 1) << 8U};
        for (ShardId shard = 0; shard < cluster.options().shards; ++shard) {
            EXPECT_TRUE(is_answered<answer::Done>(shard, request::OpenCut{next, {Kind::states_and_mail}}));
        }
        EXPECT_TRUE(is_answered<answer::Cut>(early, request::AdvanceCut{next, CutStep::take}));
        // Otherwise the primaries would drop the cut, and a fresh one would be read in its place.
        for (ShardId shard = 0; shard < cluster.options().shards; ++shard)
            EXPECT_TRUE(is_answered<answer::Done>(shard, request::AdvanceCut{next, CutStep::placed}));
        cluster.run_for(1s);
        const std::optional<gateway::TakenCut> cut = take(Kind::states_and_mail);
        EXPECT_EQ(cut.value_or(gateway::TakenCut{}).id, next) << "it was taken again";
        return books_in(read(cut).value_or(Streams()));
    }

    // In pages of one unit, so that it takes long. Empty if the cut is lost.
    std::optional<Streams> read(const std::optional<gateway::TakenCut>& cut) {
        if (!cut) return std::nullopt;
        Streams streams(cut->layout.size());
        bool is_lost = false;
        std::function<void(ShardId, CutCursor)> read_from = [&](ShardId shard, CutCursor from) {
            client.call(shard, request::ReadCut{cut->id, from, 1}, [&, shard](const answer::Any& answer) {
                const auto* page = std::get_if<answer::CutPage>(&answer);
                is_lost |= page == nullptr;
                if (is_lost) return;
                streams[shard] += page->bytes;
                if (page->next) read_from(shard, *page->next);
            });
        };
        for (ShardId shard = 0; shard < streams.size(); ++shard) read_from(shard, {});
        await(client);
        for (ShardId shard = 0; shard < streams.size(); ++shard) {
            client.call(shard, request::AdvanceCut{cut->id, CutStep::drop}, [](const answer::Any& /*done*/) {});
        }
        await(client);
        return is_lost ? std::nullopt : std::optional(streams);
    }

    bank::Books scan() { return books_in(read(take(Kind::states_and_mail)).value_or(Streams())); }

    static bank::Books books_in(const Streams& streams) {
        bank::Books books;
        for (ByteView stream : streams) {
            for (ByteView bytes = take_item(stream); !bytes.empty(); bytes = take_item(stream)) {
                const item::Any item = decode_item(bytes).value_or(item::Head{});
                if (const auto* state = std::get_if<item::State>(&item)) {
                    EXPECT_TRUE(decode_value(state->state, books.accounts[std::string(state->process)]));
                    continue;
                }
                const auto& mail = std::get<item::Mail>(item);
                auto& [pair, transfer] =
                    books.mail.emplace_back(bank::Books::Pair(mail.from, mail.to), bank::Transfer{});
                EXPECT_TRUE(decode_value(mail.message.substr(schema::fingerprint_size), transfer));
            }
        }
        EXPECT_EQ(books.accounts.size(), accounts);
        return books;
    }

    // In small parts, each of which is sent twice.
    void load(const Streams& backup, const Layout& old) {
        constexpr std::size_t part_bytes = 700;
        const Layout layout = cluster.map().layout();
        for (ShardId to = 0; to < layout.size(); ++to) {
            std::string items;
            for (ShardId from = 0; from < old.size(); ++from) {
                ByteView stream = old.range_of(from).overlaps(layout.range_of(to)) ? backup[from] : ByteView();
                for (ByteView bytes = take_item(stream); !bytes.empty(); bytes = take_item(stream)) {
                    if (is_restored_on(decode_item(bytes).value_or(item::Head{}), layout.range_of(to))) items += bytes;
                }
            }
            for (std::size_t offset = 0; offset < items.size(); offset += part_bytes) {
                const request::RestorePart part{{}, offset, ByteView(items).substr(offset, part_bytes)};
                EXPECT_TRUE(is_answered<answer::Done>(to, part) && is_answered<answer::Done>(to, part));
            }
        }
    }

    // Within the time that taking and reading a cut needs.
    void soon(Job fault) { cluster.world().after(Duration(cluster.world().random().below(60'000)), std::move(fault)); }
    BoxId any_other_box() { return static_cast<BoxId>(1 + cluster.world().random().below(cluster.box_count() - 1)); }

    Cluster cluster;
    Client& client;
    std::uint64_t cuts = 0;
};

}  // namespace tandem::sim
