// The example power plant, built and run from an installation outside the checkout. It takes readings from Kafka,
// pays through a service that fails, and is followed into a bucket of a real server.
#include <csignal>
#include <fstream>
#include <random>
#include <set>

#include "buckets/s3_server.hpp"
#include "kafka/plant_rig.hpp"
#include "services/http_service.hpp"
#include "support/outcomes.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// It pays once for each key, and fails a third of its requests, at random, after it has paid.
struct FlakyMarket {
    std::mutex mutex;
    std::map<std::string, std::int64_t> cents_by_key;
    std::mt19937 random{std::random_device()()};
    HttpService service{[this](const ServiceRequest& request) {
        const std::lock_guard lock(mutex);
        const std::int64_t cents = 7 * rest::parse_json(request.body).at("kilowatt_hours").as_int64();
        cents_by_key[request.key] = cents;
        return ServiceResponse{std::array{200, 503, 200, 200, 0, 200}[random() % 6],
                               fmt::format(R"({{"cents":{}}})", cents)};
    }};

    std::int64_t total() {
        const std::lock_guard lock(mutex);
        std::int64_t sum = 0;
        for (const auto& [key, cents] : cents_by_key) sum += cents;
        return sum;
    }
};

class InstalledPlant : public WithS3Server {
protected:
    void install_and_build() const {
        const std::string prefix = files / "usr";
        const std::vector<std::vector<std::string>> steps{
            {"cmake", "--install", installation_prefix(), "--prefix", prefix},
            {"cmake", "-G", "Ninja", "-S", prefix + "/share/doc/tandem/examples/plant", "-B", files / "plant",
             "-DCMAKE_PREFIX_PATH=" + prefix},
            {"cmake", "--build", files / "plant"}};
        for (const std::vector<std::string>& words : steps) ASSERT_THAT(Program(words).finish(), prints());
    }

    [[nodiscard]] ClusterShape shape_with(std::size_t boxes, std::uint32_t shards) const {
        const std::filesystem::path program = files / "usr/bin/tandem";
        return {.module = files / "plant/plant.so",
                .boxes = boxes,
                .shards = shards,
                .program = program,
                .command = program};
    }

    TempFolder files;
};

TEST_F(InstalledPlant, HasExactTotalsThroughKillsASplitADeployAndARestore) {
    ASSERT_NO_FATAL_FAILURE(install_and_build());
    constexpr std::int64_t homes = 200;
    constexpr std::int64_t step = 100;  // Watt-hours, so every tenth reading is paid for.
    const RealKafka kafka({{"readings", 4}, {"books", 3}});
    FlakyMarket market;
    const std::string backup = "s3://plant/grid";

    // Readings flow all the time, so that every fault and the backup's cut fall among them.
    std::atomic<std::int64_t> rounds = 0;
    std::jthread meters([&](const std::stop_token& stop) {
        kafka::Writer writer(kafka.settings(), kafka.name("readings"));
        while (!stop.stop_requested() || rounds % 10 != 0) {
            ++rounds;
            for (std::int64_t home = 0; home < homes; ++home) {
                const KafkaRecord record = reading(std::to_string(home), step * rounds);
                while (!writer.write(record.key, record.value, {})) writer.poll(10);
            }
            while (writer.confirmed() != writer.written()) writer.poll(10);
            std::this_thread::sleep_for(50ms);
        }
    });
    const auto bridge_books = [&](const TestCluster& cluster, const char* part) {
        return start_bridge(cluster, kafka, {"out", "--consumer", "books", "--topic", "books", "--part", part});
    };
    boost::json::value last_module;
    {
        TestCluster first(shape_with(5, 0));
        run(first, {"service", "set", "market", "--url", market.service.url()});
        run(first, {"consumer", "set", "books", "--prefix", "home/"});
        // One of another group reads every partition too, as a bridge does that has missed a rebalance.
        const std::string rival_settings = files.path() / "rival";
        std::ofstream(rival_settings) << "# Another group.\ngroup.id = rival\n";
        auto in = bridge_readings(first, kafka);
        auto rival = bridge_readings(first, kafka, {"--config", rival_settings});
        std::array out{bridge_books(first, "0/2"), bridge_books(first, "1/2")};
        const auto follow = [&] {
            return std::make_unique<Program>(
                std::vector<std::string>{first.command(), "--cluster", first.folder().cluster_file(), "backup", "--to",
                                         backup, "--follow", "--every", "1s", "--keep", "6s"});
        };
        auto follower = follow();
        const auto make_progress = [&] {
            const std::int64_t goal = market.total() + 7 * homes;
            ASSERT_TRUE(eventually([&] { return market.total() >= goal; }));
        };
        make_progress();
        first.kill_silently(0);
        make_progress();
        follower = follow();
        ASSERT_TRUE(eventually([&] { return !follower->out().empty(); }));
        in = bridge_readings(first, kafka);
        out[0] = bridge_books(first, "0/2");
        const auto third = bridge_readings(first, kafka);
        run(first, {"split", "--to", "7"});
        first.start(0);
        make_progress();
        first.kill(1);
        run(first, {"deploy", LATER_PLANT});
        rival.reset();
        make_progress();
        const auto cuts = [&] { return std::ranges::count(follower->out(), '\n'); };
        ASSERT_TRUE(eventually([&, goal = cuts() + 2] { return cuts() >= goal; }));
        follower.reset();
        last_module = first.status().at("module");
        make_progress();  // The restored cluster must not pay for these again.
    }
    meters.request_stop();
    meters.join();

    TestCluster second(shape_with(3, 3));
    run(second, {"restore", "--from", backup});
    EXPECT_EQ(second.status().at("restore"), "held");
    EXPECT_EQ(second.status().at("module"), last_module);
    run(second, {"service", "set", "market", "--url", market.service.url()});
    const auto in = bridge_readings(second, kafka);
    const std::array out{bridge_books(second, "0/2"), bridge_books(second, "1/2")};
    run(second, {"release"});
    const std::int64_t payments = homes * rounds * step / 1000;
    EXPECT_TRUE(eventually([&] { return sum_over_homes(second, "paid_cents") >= 7 * payments; }));
    EXPECT_EQ(sum_over_homes(second, "readings"), homes * rounds);
    EXPECT_EQ(sum_over_homes(second, "paid_cents"), 7 * payments);
    EXPECT_EQ(market.total(), 7 * payments);

    EXPECT_TRUE(eventually([&] { return second.client().get("/v1/consumers/books").at("records") == 0; }));
    std::set<std::pair<std::string, std::string>> booked;
    for (const KafkaRecord& record : kafka.read("books")) booked.emplace(record.key, record.value);
    EXPECT_EQ(std::ssize(booked), payments);
    in->signal(SIGTERM);
    const Outcome stopped = in->finish();
    EXPECT_EQ(stopped.status, 0) << stopped;
    EXPECT_THAT(stopped.err, AllOf(HasSubstr("Reading partition 3"), testing::Not(HasSubstr("from offset 0."))));
}

}  // namespace
}  // namespace tandem::support
