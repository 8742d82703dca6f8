// Runs a program as a user would, and keeps what it printed.
#pragma once

#include <boost/json/value.hpp>
#include <memory>
#include <ostream>
#include <string>
#include <vector>

#include "base/os/child.hpp"
#include "support/eventually.hpp"
#include "support/temp_folder.hpp"

namespace tandem::support {

struct Outcome {
    int status = 0;  // As a shell reports it: 128 + N after signal N.
    std::string out;
    std::string err;

    [[nodiscard]] boost::json::value json() const;
    friend std::ostream& operator<<(std::ostream& stream, const Outcome& outcome);
};

// Killed when this is destroyed.
class Program {
public:
    explicit Program(const std::vector<std::string>& words, const std::string& input = "");

    [[nodiscard]] pid_t pid() const { return child_->pid(); }
    void signal(int number) const { child_->signal(number); }
    [[nodiscard]] std::string out() const;  // So far.
    // Throws if it does not end in time.
    Outcome finish(Duration timeout = 2 * patience);

private:
    TempFolder files_;
    std::unique_ptr<os::Child> child_;
};

// The program that was built beside this test.
std::filesystem::path tandem_program();

// The words to put before a command, for it to run with that library preloaded. More variables may follow them.
std::vector<std::string> preloading(const std::string& shim);

Outcome run_tandem(std::vector<std::string> arguments, const std::string& input = "");

}  // namespace tandem::support
