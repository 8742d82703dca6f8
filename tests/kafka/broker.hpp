// Apache's own broker, alone in its cluster, on free loopback ports and in a temporary folder.
#pragma once

#include "support/program.hpp"
#include "tools/launch/free_ports.hpp"

namespace tandem::support {

class KafkaBroker {
public:
    // Returns once it serves. Throws if scripts/fetch-kafka-broker has not been run.
    KafkaBroker();

    [[nodiscard]] std::string address() const { return address_at(0); }
    // Takes SCRAM-SHA-512 from the user `tandem` with the password `meter`.
    [[nodiscard]] std::string address_for_logins() const { return address_at(1); }
    // Of the topic's first partition.
    [[nodiscard]] std::filesystem::path folder_of(const std::string& topic) const;

    void signal(int number) const { program_->signal(number); }
    void kill() { program_.reset(); }
    // Its partitions then have a new leader's epoch.
    void start();

private:
    [[nodiscard]] std::string address_at(int place) const;
    [[nodiscard]] std::unique_ptr<Program> run_java(const std::vector<std::string>& arguments) const;

    TempFolder folder_;
    FreePorts ports_{3};
    std::unique_ptr<Program> program_;
};

}  // namespace tandem::support
