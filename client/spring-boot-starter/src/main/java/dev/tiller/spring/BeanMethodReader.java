package dev.tiller.spring;

import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.asm.ClassReader;
import org.springframework.asm.ClassVisitor;
import org.springframework.asm.MethodVisitor;
import org.springframework.asm.Opcodes;
import org.springframework.asm.SpringAsmInfo;
import org.springframework.asm.Type;
import org.springframework.core.io.Resource;

/** Lists the classes whose constructors or static methods one method calls, without running it. */
final class BeanMethodReader extends ClassVisitor {
  private final String methodName;
  private final Set<String> classNames = new LinkedHashSet<>();

  private BeanMethodReader(String methodName) {
    super(SpringAsmInfo.ASM_VERSION);
    this.methodName = methodName;
  }

  /** Includes the calls of all overloads of {@code methodName}. */
  static Set<String> listCalledClasses(Resource classFile, String methodName) throws IOException {
    BeanMethodReader reader = new BeanMethodReader(methodName);
    try (InputStream input = classFile.getInputStream()) {
      new ClassReader(input).accept(reader, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    }
    return reader.classNames;
  }

  @Override
  public @Nullable MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    return name.equals(methodName) ? new CallVisitor() : null;
  }

  private final class CallVisitor extends MethodVisitor {
    CallVisitor() {
      super(SpringAsmInfo.ASM_VERSION);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      if (opcode == Opcodes.INVOKESTATIC || name.equals("<init>")) {
        classNames.add(Type.getObjectType(owner).getClassName());
      }
    }
  }
}
