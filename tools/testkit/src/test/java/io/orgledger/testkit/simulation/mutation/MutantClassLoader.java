package io.orgledger.testkit.simulation.mutation;

import java.io.File;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/** Loads its own copy of the product and the simulator, with the classes of one mutant first. */
final class MutantClassLoader extends URLClassLoader {
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private MutantClassLoader(URL[] urls) {
    super(urls, MutantClassLoader.class.getClassLoader());
  }

  static MutantClassLoader compileMutant(Mutant mutant, Path outputDirectory) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Map.Entry<String, String> source : mutant.applyEdits().entrySet()) {
      Path file = outputDirectory.resolve(Path.of(source.getKey()).getFileName());
      files.add(Files.writeString(file, source.getValue()));
    }
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    List<String> options =
        List.of("-proc:none", "-cp", CLASS_PATH, "-d", outputDirectory.toString());
    StringWriter errors = new StringWriter();
    try (StandardJavaFileManager manager = compiler.getStandardFileManager(null, null, null)) {
      var sources = manager.getJavaFileObjectsFromPaths(files);
      if (!compiler.getTask(errors, manager, null, options, null, sources).call()) {
        throw new IOException("mutant " + mutant + " does not compile: " + errors);
      }
    }
    List<URL> urls = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    return new MutantClassLoader(urls.toArray(URL[]::new));
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    // Generated messages are shared, so that each mutant does not load and compile them again.
    if (!name.startsWith("io.orgledger.") || name.contains(".proto.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }
}
