#include <gtest/gtest.h>

#include "script/engine.hpp"

namespace tandem::script {
namespace {

Value evaluate(const Engine& engine, const std::string& code) {
    return Engine::checked(
        engine(tandem_engine_evaluate, engine.copy_in({code.c_str(), code.size() + 1}), code.size()));
}

// A write that marked no card would pass from one event to the next, and only on the copies that ran both.
TEST(Machine, RewindingRestoresEveryByteAndSoTheSameWorkBurnsTheSameFuel) {
    const std::string work = R"(
        const map = new Map(), bytes = new Uint8Array(100000).fill(7);
        for (let i = 0; i < 20000; ++i) map.set("key" + i, [i / 3, BigInt(i) ** 9n, /(\d+)$/.exec("a" + i)]), map.delete("key" + (i - 50));
        new DataView(kept.buffer).setFloat64(253, Math.PI), kept.copyWithin(1000, 250, 700);
        Object.prototype.added = JSON.stringify([...map.keys()].sort()).length + bytes.join().length;
    )";
    Machine::borrow(machine_largest_memory, [&](Machine& machine) {
        const Engine engine(machine);
        machine.initialize();
        engine(tandem_engine_start);
        evaluate(engine, "globalThis.kept = new Uint8Array(5000)");
        const Image image = machine.take_image(engine(tandem_engine_settle));
        const std::string_view whole(image.bytes.data(), image.bytes.size() - Machine::spare_bytes);

        std::vector<std::int64_t> fuel_left;
        for (const std::string& code : {work, std::string("(function down() { down(); })()"), work}) {
            machine.rewind(image);
            ASSERT_TRUE(machine.read(0, machine.raw()->size) == whole);
            try {
                evaluate(engine, code);
            } catch (const Trap& trap) {
                EXPECT_STREQ(trap.what(), "the event's calls are nested too deeply");
            }
            fuel_left.push_back(machine.raw()->fuel);
        }
        EXPECT_EQ(fuel_left.front(), fuel_left.back());
    });
}

}  // namespace
}  // namespace tandem::script
