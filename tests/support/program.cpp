#include "support/program.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include <cstdlib>
#include <fstream>

#include "base/os/file.hpp"
#include "client/rest/connection.hpp"
#include "tools/launch/installation.hpp"

namespace tandem::support {

boost::json::value Outcome::json() const {
    if (out.empty()) throw std::runtime_error("the program printed no JSON, but: " + err);
    return rest::parse_json(out);
}

std::ostream& operator<<(std::ostream& stream, const Outcome& outcome) {
    return stream << "exit status " << outcome.status << "\n" << outcome.out << outcome.err;
}

Program::Program(const std::vector<std::string>& words, const std::string& input) {
    std::ofstream(files_ / "in") << input;
    const os::File in(files_ / "in", O_RDONLY);
    const os::File out(files_ / "out", O_WRONLY | O_CREAT);
    const os::File err(files_ / "err", O_WRONLY | O_CREAT);
    child_ = std::make_unique<os::Child>(
        os::Command{.program = words.front(),
                    .arguments = {words.begin() + 1, words.end()},
                    .descriptors = {{in.fd(), STDIN_FILENO}, {out.fd(), STDOUT_FILENO}, {err.fd(), STDERR_FILENO}}});
}

std::string Program::out() const {
    return os::read_file(files_ / "out");
}

Outcome Program::finish(Duration timeout) {
    constexpr int killed_by_signal = 128;
    if (!eventually([&] { return child_->try_wait().has_value(); }, timeout)) {
        throw std::runtime_error("the program did not end. It printed:\n" + out() + os::read_file(files_ / "err"));
    }
    const int status = child_->wait();
    return {WIFSIGNALED(status) ? killed_by_signal + WTERMSIG(status) : WEXITSTATUS(status), out(),
            os::read_file(files_ / "err")};
}

std::filesystem::path tandem_program() {
    return installation_prefix() / "bin/tandem";
}

std::vector<std::string> preloading(const std::string& shim) {
    const char* const others = std::getenv("LD_PRELOAD");
    return {"env", "LD_PRELOAD=" + shim + ":" + (others == nullptr ? "" : others),
            "ASAN_OPTIONS=verify_asan_link_order=0"};
}

Outcome run_tandem(std::vector<std::string> arguments, const std::string& input) {
    arguments.insert(arguments.begin(), tandem_program());
    return Program(arguments, input).finish();
}

}  // namespace tandem::support
