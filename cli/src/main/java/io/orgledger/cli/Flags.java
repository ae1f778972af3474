package io.orgledger.cli;

import io.orgledger.internal.tcp.Transport;
import io.vertx.core.net.SocketAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;

/** Parses and checks flag values. */
public final class Flags {
  private Flags() {}

  /** Reports a usage error unless {@code condition} holds. */
  public static void checkUsage(CommandSpec spec, boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  /** Reports a usage error if the numeric flag has a value outside the inclusive range. */
  public static void checkRange(CommandSpec spec, String flag, long minimum, long maximum) {
    Number value = spec.findOption(flag).getValue();
    checkUsage(
        spec,
        value == null || (value.doubleValue() >= minimum && value.doubleValue() <= maximum),
        flag + " must be " + minimum + " to " + maximum + ", got " + value);
  }

  public static void checkReplicaUrls(CommandSpec spec, List<URI> replicaUrls) {
    for (URI url : replicaUrls) {
      checkUsage(
          spec,
          "http".equals(url.getScheme()) && url.getHost() != null && url.getPort() > 0,
          "--replica-url must be http://HOST:PORT, got " + url);
    }
  }

  /** Parses and resolves the value of {@code flag}, or throws IllegalArgumentException. */
  public static InetSocketAddress parseListenAddress(String flag, String address) {
    SocketAddress parsed = Transport.parseAddress(flag, address);
    return new InetSocketAddress(parsed.host(), parsed.port());
  }

  /** Returns the value of {@code parser}, and reports its refusal as a usage error. */
  public static <T> T parseValue(CommandSpec spec, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
  }

  /**
   * Parses {@code 0}, {@code 12h} or {@code 35d}. A short retention deletes data, so it refuses
   * {@code 35} and {@code 3m}, which may mean days and months.
   */
  public static final class RetentionConverter implements ITypeConverter<Duration> {
    private static final Pattern FORMAT = Pattern.compile("0|\\d{1,6}[hd]");

    @Override
    public Duration convert(String text) {
      if (!FORMAT.matcher(text.strip()).matches()) {
        throw new TypeConversionException(
            "expected 0, or whole hours or days such as 12h or 90d, got '" + text + "'");
      }
      return new SecondsConverter().convert(text);
    }
  }

  /** Parses whole seconds: {@code 90}, {@code 90s}, {@code 5m}, {@code 1h} or {@code 35d}. */
  public static final class SecondsConverter implements ITypeConverter<Duration> {
    private static final Pattern FORMAT = Pattern.compile("(\\d{1,6})([smhd]?)");

    @Override
    public Duration convert(String text) {
      Matcher matcher = FORMAT.matcher(text.strip());
      if (!matcher.matches()) {
        throw new TypeConversionException(
            "expected whole seconds, minutes, hours or days, such as 90s or 5m, got '"
                + text
                + "'");
      }
      String prefix = matcher.group(2).equals("d") ? "P" : "PT";
      return Duration.parse(
          prefix + matcher.group(1) + (matcher.group(2).isEmpty() ? "s" : matcher.group(2)));
    }
  }
}
