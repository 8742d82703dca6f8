#include "runtime/consume/saving.hpp"

#include "runtime/consume/branches.hpp"
#include "runtime/execute/turn.hpp"

namespace tandem::runtime {
namespace {

struct SavedConsumer {
    ConsumerSpec spec;
    Stamp latest = 0;
    Stamp restored_from = 0;
    WallTime last_read;
    std::vector<ByteView> held;
    std::vector<wire::Fixed64> blocks;
    ByteView tail;
};

void for_each_consumer(const ShardState& shard, const auto& use) {
    if (!shard.consumers) return;
    for (auto& [name, consumer] : shard.consumers->by_name) use(consumer);
}

std::map<std::uint64_t, ByteView> blocks_in(const std::vector<Layer>& layers) {
    std::map<std::uint64_t, ByteView> blocks;
    for (const Layer& layer : layers) {
        for (wire::Reader in(layer.records); !in.done();) {
            const auto record = in.get<LayerRecord>();
            if (record.kind == RecordKind::block && !record.bytes.empty()) blocks[record.number] = record.bytes;
        }
    }
    return blocks;
}

}  // namespace

void save_consumers(const ShardState& shard, Buffer& tables) {
    std::vector<SavedConsumer> all;
    for_each_consumer(shard, [&](const Consumer& consumer) {
        SavedConsumer& saved =
            all.emplace_back(consumer.spec, consumer.latest, consumer.restored_from, consumer.last_read);
        saved.held.assign(consumer.held.begin(), consumer.held.end());
        for (const BlockPtr& block : consumer.backlog.blocks()) saved.blocks.push_back(wire::Fixed64{block->checksum});
        saved.tail = consumer.backlog.tail();
    });
    wire::put(tables, all);
}

std::vector<BlockPtr> blocks_made_from(const ShardState& shard, LogIndex first_entry) {
    std::vector<BlockPtr> blocks;
    for_each_consumer(shard, [&](const Consumer& consumer) {
        for (const BlockPtr& block : consumer.backlog.blocks()) {
            if (block->made_in >= first_entry) blocks.push_back(block);
        }
    });
    return blocks;
}

void save_record(const Block& block, Buffer& out) {
    wire::put(out, LayerRecord{RecordKind::block, block.checksum, block.read().view()});
}

void load_consumers(ShardState& shard, const std::vector<Layer>& layers, wire::Reader& tables, Spill& spill,
                    std::span<const BlockPtr> kept) {
    const auto all = tables.get<std::vector<SavedConsumer>>();
    if (all.empty()) return;
    const std::map<std::uint64_t, ByteView> blocks = blocks_in(layers);
    std::map<std::uint64_t, BlockPtr> kept_blocks;
    for (const BlockPtr& block : kept) kept_blocks.emplace(block->checksum, block);
    const BlockSite site{spill, shard.position.index};
    for (const SavedConsumer& saved : all) {
        Consumer& consumer = ensure(shard.consumers).by_name[saved.spec.name];
        consumer = {saved.spec, saved.latest, saved.restored_from, saved.last_read,
                    Names(saved.held.begin(), saved.held.end())};
        for (const wire::Fixed64 checksum : saved.blocks) {
            const auto number = static_cast<std::uint64_t>(checksum);
            if (const auto found = blocks.find(number); found != blocks.end()) {
                consumer.backlog.append(std::make_shared<const Block>(site, found->second));
            } else if (const auto own = kept_blocks.find(number); own != kept_blocks.end()) {
                consumer.backlog.append(own->second);
            } else {
                return tables.fail();
            }
        }
        const auto append = [&](const KeptRecord& record, ByteView /*bytes*/) {
            consumer.backlog.append(site, record);
        };
        if (!for_each_kept(saved.tail, append)) return tables.fail();
    }
}

std::vector<ConsumerLife> lives_of_consumers(const ShardState& shard) {
    std::vector<ConsumerLife> lives;
    for_each_consumer(shard, [&](const Consumer& consumer) { lives.push_back(consumer.life); });
    if (std::ranges::count(lives, ConsumerLife{}) == std::ssize(lives)) lives.clear();
    return lives;
}

bool load_lives_of_consumers(ShardState& shard, std::vector<ConsumerLife> lives) {
    if (lives.empty()) return true;
    if (!shard.consumers || shard.consumers->by_name.size() != lives.size()) return false;
    auto life = lives.begin();
    for_each_consumer(shard, [&](Consumer& consumer) { consumer.life = std::move(*life++); });
    return true;
}

void BacklogPart::write_items(Buffer& out) const {
    block ? put_item(out, item::Backlog{consumer, kept_after(block->read().view(), acknowledged)}) : out.append(items);
}

std::vector<BacklogPart> backlog_parts(const ShardState& shard) {
    std::vector<BacklogPart> parts;
    const auto add_ready = [&](const item::Any& item) {
        Buffer out;
        put_item(out, item);
        parts.push_back({.items = std::string(out.view())});
    };
    for_each_consumer(shard, [&](const Consumer& consumer) {
        if (consumer.spec.is_transient) return;
        add_ready(item::Consumer{consumer.spec, consumer.latest});
        const ConsumerLife& life = consumer.life;
        if (shard.id == 0 && life.birth != 0) add_ready(item::ConsumerBirth{consumer.spec.name, life.birth});
        if (life.acknowledged != StreamPosition{}) add_ready(item::Acknowledged{consumer.spec.name, life.acknowledged});
        for (const BlockPtr& block : consumer.backlog.blocks()) {
            if (block->last > life.acknowledged) parts.push_back({consumer.spec.name, block, life.acknowledged});
        }
        add_ready(item::Backlog{consumer.spec.name, kept_after(consumer.backlog.tail(), life.acknowledged)});
    });
    add_ready(item::Positions{shard.positions});
    for (const AcknowledgedParts& acknowledged : shard.acknowledged_parts) add_ready(acknowledged);
    add_ready(shard.call_keys);
    if (LoggedBranches branches = branches_at_cut(shard); !branches.empty())
        add_ready(item::Branches{std::move(branches)});
    return parts;
}

void restore_consumer(ShardState& shard, const item::Consumer& saved) {
    Consumer& consumer = ensure(shard.consumers).by_name[saved.spec.name];
    consumer.spec = saved.spec;
    consumer.restored_from = consumer.latest == 0 ? saved.latest : std::min(consumer.restored_from, saved.latest);
    consumer.latest = std::max(consumer.latest, (saved.latest / stamps_per_restore + 1) * stamps_per_restore);
    consumer.life.birth = static_cast<Stamp>(shard.now.time_since_epoch().count());
}

bool restore_birth(ShardState& shard, const item::ConsumerBirth& saved) {
    Consumer* const consumer = find_consumer(shard, saved.consumer);
    if (consumer != nullptr) consumer->life.restored_birth = saved.birth;
    return consumer != nullptr;
}

bool restore_acknowledgement(ShardState& shard, const item::Acknowledged& saved) {
    Consumer* const consumer = find_consumer(shard, saved.consumer);
    if (consumer != nullptr) consumer->life.acknowledged = std::max(consumer->life.acknowledged, saved.through);
    return consumer != nullptr;
}

bool restore_backlog(Turn& turn, const item::Backlog& part) {
    Consumer* const consumer = find_consumer(turn.shard, part.consumer);
    bool are_numbered = true;  // A record of number zero could not be read back.
    const auto restore = [&](const KeptRecord& record, ByteView /*bytes*/) {
        are_numbered &= record.number != 0;
        if (are_numbered && turn.shard_of(record.process) == turn.shard.id)
            consumer->backlog.append(block_site(turn), record);
    };
    return consumer != nullptr && for_each_kept(part.records, restore) && are_numbered;
}

void sort_backlogs(Turn& turn) {
    for_each_consumer(turn.shard, [&](Consumer& consumer) { consumer.backlog.sort(block_site(turn)); });
}

}  // namespace tandem::runtime
